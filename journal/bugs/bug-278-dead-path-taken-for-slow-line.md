# Bug 278: a dead path to one gateway was taken for a slow line

- **Found by** a model that tested the clients.
- **Symptom.** `watch --stream best` reported `slow_connection` for 2 s, failed over, and then played the substream for 30 s.
- **Cause.** Silence of a gateway that another reaches counted as slowness until the 3 s timeout, and that long stall as an overload.
- **Fix.** The C++ transport reports a large message's progress, so 1 s without a byte is a dead path, which the client [leaves](bug-277-client-returns-to-bad-path.md) as
  `gateway_failover`. If the next connection is delayed too, the cause becomes `slow_connection`.
- **Test.** `BadPath.ViewerReportsADeadPathAsAFailover`. The script played the main stream for 30 of 30 s.
- **The console** now has the same rule, without the progress: 1 s without a message is a dead path, unless the line is known to be slow or the standby's heartbeats
  wait too. Without another connection that has been healthy for 3 s, both clients wait for 3 s. Its tests are `tests/client/failover_vectors.json` and one in `web/tests/unit/failover.test.ts`.
