# Bug 169: thousands of subscriptions time a connection out

- **Found by** the deployment test, on a busy machine.
- **Symptom.** `test_a_connection_gets_only_the_stated_number_of_subscriptions` failed once, because the gateway closed
  the connection.
- **Cause.** For the audit log, each subscription to a camera without a site waited for a round trip to the gateway's
  thread. 16,385 of them took about 5 s under load, and a connection ends after 10 s without a heartbeat. That this
  ended the failed run is inferred.
- **Fix.** A connection fetches the list of cameras at most once a second. The test, with its set-up, fell from 8.0 to
  3.2 s (one run each, under load).
- **Test.** That test, unchanged. It fails without the fix only on a slow enough machine.
- **Cost.** A camera without a site that was added in the last second counts as unknown in the audit log.
