# Bug 323: `watch` never used an isolated gateway that was a camera's only route

- **Found by** a model that tested the gateways and clients.
- **Symptom.** `watch` had no frame for a whole outage of 25 s, although the isolated gateway played the camera. [Bug 300](bug-300-even-split-darkens-viewers.md) had this as a limit.
- **Cause.** A client followed a camera to an isolated gateway only while its active one was isolated too.
- **Fix.** Both clients also follow a CameraLocation that arrives 1 s into a stall.
- **Test.** `SitePartition.ViewerFollowsACameraToAnIsolatedGatewayAndBack`, which failed without the fix. The script froze for 2.3 s.
  `Partition.WithoutACommonArchiveNodeTheMinorityIsIsolatedAndStallsNameTheGateway` expected the stall, and now checks it on a viewer with one gateway.
- **Cost.** While it looks at an isolated gateway, a client sees a camera's return elsewhere up to 2 s later.
- **The console** had it too. "follows a stalled camera to an isolated gateway, and back" in `web/tests/unit/failover.test.ts` failed without its fix.
