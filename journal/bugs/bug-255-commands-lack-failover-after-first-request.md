# Bug 255: commands did not fail over after their first request

- **Found by** a model that checked a record of clients' requests.
- **Symptom.** If the first gateway died between two requests, `status`, `watch`, `export`, `hold add` and `steer`
  exited with 1.
- **Cause.** Later requests went only to the gateway that had answered.
- **Fix.** They start at that gateway, and try the others.
- **Test.** `CommandFailoverTest.CommandsContinueAtTheNextGatewayIfTheFirstFailsBetweenTwoRequests`.
- **Cost.** After such a failure, `status` combines the answers of two gateways.
