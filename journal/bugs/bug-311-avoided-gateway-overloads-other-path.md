# Bug 311: avoiding one gateway overloaded the path to the other

- **Found by** a model that tested the fix of [bug 277](bug-277-client-returns-to-bad-path.md), which caused it. It was never released.
- **Symptom.** In Chromium throttled to 20 kB/s, a wall of three tiles mostly had none live, where 0.7.0 kept one.
- **Cause.** After one delay, a client moved all cameras to the other gateway for at least 30 s, even if that path could not carry them.
- **Fix.** Both clients end the avoidance as soon as the last alternative is slow too, so cameras return to their own gateways.
- **Tests.** `SlowPaths.ViewerUsesBothGatewaysIfNeitherPathCarriesAllCameras`, and a case in `web/tests/unit/failover.test.ts`. Both failed without the fix.
- **Not enough in the console.** Cameras returned to their gateways after 2 s, but in 7 of 10 runs no tile was steadily live 25 s later; 0.7.0 kept one in 6 of 6. Why
  the new connections do worse is unknown. So the console now leaves a path only if no media has arrived on it for 1 s, which reopens part of bug 277.
- **What failed.** Keeping a stall pending until media resumes changed the failover timing that two tests assert.
