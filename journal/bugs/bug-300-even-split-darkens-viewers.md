# Bug 300: an even split of the wired network left viewers without half of the cameras

- **Found by** a model that tested the core, as a lead: two gateways and four archive nodes, split in halves.
- **Cause.** Neither side has a majority, so both gateways are isolated and keep their cameras. A client used an isolated gateway only as its active one.
- **Fix.** While its active gateway is isolated, a client follows cameras to other isolated gateways.
- **Tests.** `SitePartition.ViewersFindEachCameraAfterAnEvenSplitThatIsolatesBothGateways`, which failed without the fix, and one in `web/tests/unit/failover.test.ts`.
  It was not reproduced on the real programs again.
- **Also.** [Bug 323](bug-323-isolated-gateway-is-only-route.md) is the case in which the active gateway is not isolated.
