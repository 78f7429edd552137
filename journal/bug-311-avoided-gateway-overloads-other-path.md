# Bug 311: avoiding one gateway overloaded the path to the other

- **Found by** a model that tested the fix of [bug 277](bug-277-client-returns-to-bad-path.md), which caused it. It was never released.
- **Symptom.** In Chromium throttled to 20 kB/s, a wall of three tiles mostly had none live, where 0.7.0 kept one.
- **Cause.** After one delay, a client moved all cameras to the other gateway for at least 30 s, even if that path could not carry them.
- **Fix.** Both clients end the avoidance as soon as the last alternative is slow too, so cameras return to their own gateways.
- **Tests.** `SlowPaths.ViewerUsesBothGatewaysIfNeitherPathCarriesAllCameras`, and a case in `web/tests/unit/failover.test.ts`. Both failed without the fix.
- **Cost.** The attempt still interrupts tiles on a line that is too slow, about once in 2 minutes. In Chromium at 20 kB/s, cameras returned to their gateways after 2 s,
  but no tile was steadily live for 7 s or more, and in 4 of 6 runs not by the end, 25 s later. 0.7.0 kept one in 2 of 2 runs. Why the new connections do worse is unknown.
