# Bug 281: a logout does not reach a gateway that was down, while the others are (open)

- **Found by** a model that checked a record of clients' requests.
- **Symptom.** One gateway is down at the logout, and the other when it returns. It accepts the ended session's token
  until the two run together. So does a gateway that is cut off.
- **Cause.** Only gateways store logouts.
- **Open.** Nothing was built. A gateway that hears no wired node gets the same input whether or not a session has ended
  elsewhere. Refusing every session there would end all dispatchers' video during an outage. Archive nodes could carry
  logouts between gateways that are down in turn, which needs a new wire and disk format. The console repeats its logout
  at each gateway until that answers, while its page is open.
- **Test.** `SessionTest.GatewayThatReturnsAloneAcceptsASessionThatEndedDuringItsOutage` is the expected failure.
