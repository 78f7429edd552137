# Bug 281: a logout did not reach a gateway that was down, while the others were

- **Found by** a model that checked a record of clients' requests.
- **Symptom.** One gateway is down at the logout, and the other when it returns. It accepted the ended session's token until the two ran together.
- **Cause.** Only gateways stored logouts.
- **Fix.** Gateways send ended sessions to every archive node, which stores them in `ended-sessions`, and passes them to each gateway that is or becomes connected.
  No session is refused because a node is down.
- **Tests.** `SessionTest.GatewayThatReturnsAloneLearnsOfALogoutFromTheArchiveNodes` and `EndedSessionStoreTest.*`. The script got 401 with one of three archive nodes
  back from a restart, and 200 without the fix.
- **Cost.** A new message and file. An archive node makes at most one more synced write a second, and keeps the 4,096 sessions that expire last.
- **A gateway that reaches no node with the logout** gets the same input whether or not the session has ended. `SessionVerifier` now
  requires contact with all other gateways or most archive nodes. Without contact since its start, the gateway refuses earlier sessions with 503
  `session_unverified`: it carries nobody's video yet, and a password login there works. The console offers the login form, and resumes the
  session by itself once contact returns. A gateway that loses contact while it runs refuses them only an operator's requests, since
  refusing all would end every dispatcher's video during a wired outage.
- **Rejected.** Telling earlier sessions by their expiry, which a step of the clock would defeat. The gateway lists its own logins instead.
- **Tests.** `SessionTest.GatewayThatStartsAloneAcceptsOnlyItsOwnLogins` and `SessionTest.GatewayThatIsCutOffLetsEarlierSessionsOnlyWatch`.
- **A lease** bounds the watching. 60 s after its last contact, or after it last reached most gateways, a gateway closes the streams of earlier
  sessions and refuses their requests. Most gateways renew it, so that an archive outage plus one dead gateway does not log out a whole state.
  **The cost:** at a site that stays cut off, dispatchers must type their password once more, and have no video until they do. Tokens are not affected.
  Tests: `SessionTest.GatewayThatIsCutOffEndsEarlierSessionsWithItsLease` and `SessionVerifierTest.*`.
- **Open.** An ended session can watch for those 60 s, and for as long as the logout is known only to a minority of the gateways, unless the browser's
  own request reaches the others. A logout that reached no archive node is unknown while its gateway is down.
