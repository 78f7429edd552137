# Bug 369: `watch` stayed on a slow path without a picture if the good path lost a few packets

- **Found by** a model that tested the fix of [bug 363](bug-363-slow-line-freezes-at-change-of-gateway.md), which caused it.
- **Symptom.** With 5% loss on the good path, `watch` stayed on one of 300 kbit/s for the whole run, as 0.7.0 does.
- **Cause.** A lost heartbeat looks like one that has waited in a queue.
- **Fix.** That evidence no longer counts once the current path has given no live video for 4 s; in the console, no media.
- **Tests.** `RenumberedGateways.PathWhoseHeartbeatsWaitInAQueueIsAnAlternativeOnlyToAFrozenOne`, and "keeps its gateway for 4 s" in `web/tests/unit/failover.test.ts`. At 1 to 8% loss, the script froze for 4 s in four runs.
- **Cost.** A line that is slow as a whole changes gateways again if it freezes that long by itself.
