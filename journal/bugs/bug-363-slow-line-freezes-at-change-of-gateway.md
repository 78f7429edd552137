# Bug 363: on a line that is slow as a whole, a change of gateway freezes the picture

- **Found by** a model that tested the clients' choice of paths. The fix of [bug 277](bug-277-client-returns-to-bad-path.md) causes it. It also covers bug 368, the console's case.
- **Symptom.** With a camera of 1.5 Mbit/s on a line of 0.7 to 1.3 Mbit/s, `watch` froze for 5 to 16 s every 2 minutes, and the console for up to 12.5 s. 0.7.0 mostly froze for under 3 s.
- **Cause.** The idle standby looked like a better path. The new connection began with a backlog, and the client then returned with another.
- **Fix.** A standby whose heartbeats have waited in a queue within 10 s is no alternative to a slow path. A move from a slow path does not catch up. On a slow line, the console leaves a path only after 3 s without media.
- **Measured.** With a FIFO queue of 200 ms, `watch` froze for at most 2.6 s at 900 and 1,100 kbit/s (three runs). The console's client froze for 2.3 s at 800 kbit/s (three runs) and 6.5 s at 600 (two), as in 0.7.0.
- **Tests.** `SlowLine.ChangeOfGatewayDoesNotCatchUp` and the two tests "keeps its gateway" in `web/tests/unit/failover.test.ts` failed without the fix. `RenumberedGateways.PathWhoseHeartbeatsWaitInAQueue…` covers the standby's rule in C++.
- **Cost.** A client whose good path has over 80 ms of jitter, or loses packets, stays on a slow one as in 0.7.0, until that freezes for 4 s ([bug 369](bug-369-lossy-good-path-is-no-alternative.md)).
  With that limit, one run at 900 kbit/s froze for 7.6 s again, and two at 1,100 kbit/s for 1.8 s.
- **What that left.** A queue that is shared fairly, or that fills slowly, does not show on the standby. At 700 kbit/s, `watch` still moved and froze for 16 s in three of six runs; 0.7.0 froze for 9 s in one of six.
- **Tried.** Moving only after 3 s without timely media gave 0.7.0's freezes, but kept `watch` on a moderately slow path for good, which is bug 277. That lasting loss is worse, so its fix stays.
- **Fixed** by [probes](../path-estimator.md), which replace all these rules. Test: `SlowLine.SecondGatewayDoesNotFreezeVideoWithLargeKeyframes`.
