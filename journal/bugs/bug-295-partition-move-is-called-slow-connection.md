# Bug 295: video from beyond a partition was missing as `slow_connection`

- **Found by** a model that tested the fix of bug 252, which caused it.
- **Symptom.** A camera restarted 8 times during a partition. `watch` reported 9 gaps as `slow_connection`, on a fast line.
- **Cause.** A client finds the camera's side up to seconds late, and gets cached blocks that are too old to be live. It
  attributed every such block to its line.
- **Fix.** A late block that was captured before a `no_route` stall ended has that cause. The script then had no such gap in
  two runs.
- **Rejected.** The same for `gateway_failover`, which a client also assumes on a slow line.
- **Test.** The vector "late blocks that were captured while the gateway had no route are not due to the connection", which
  failed without the fix in the console's client.
