# Bug 310: brief cuts of the gateways' link kept video in a slow tunnel

- **Found by** a model that recorded load runs. The fix of [bug 284](bug-284-slow-link-between-gateways.md) caused it. It was never released.
- **Symptom.** With a cut of 0.5 s every 5 s, and archive nodes at 6 Mbit/s, viewers got 72 to 82% of the frames. 0.7.0 got all.
- **Cause.** A second silence within 10 s counted as a lossy link, and delayed the redial.
- **Fix.** Only a silence within 2 s of the redial does. [Bug 313](bug-313-tunnel-through-shared-bottleneck.md)'s fix alone left one of three runs at 86%.
- **Test.** `HealthyPeerLink.RepeatedCutsDoNotDelayTheRedial`, which failed without the fix. The script got 100% in 4 of 4 runs, and so did that of bug 284 with `--loss`.
