# Bug 281: a logout did not reach a gateway that was down, while the others were

- **Found by** a model that checked a record of clients' requests.
- **Symptom.** One gateway is down at the logout, and the other when it returns. It accepted the ended session's token until the two ran together.
- **Cause.** Only gateways stored logouts.
- **Fix.** Gateways send ended sessions to every archive node, which stores them in `ended-sessions`, and passes them to each gateway that is or becomes connected.
  No session is refused because a node is down.
- **Tests.** `SessionTest.GatewayThatReturnsAloneLearnsOfALogoutFromTheArchiveNodes` and `EndedSessionStoreTest.*`. The script got 401 with one of three archive nodes
  back from a restart, and 200 without the fix.
- **Cost.** A new message and file. An archive node makes at most one more synced write a second, and keeps the 4,096 sessions that expire last.
- **Open.** A gateway that reaches no node with the logout gets the same input whether or not the session has ended. Refusing every session there would end all dispatchers'
  video during an outage. `SessionTest.GatewayThatReachesNoOtherNodeAcceptsASessionThatEndedDuringItsOutage` is the expected failure.
