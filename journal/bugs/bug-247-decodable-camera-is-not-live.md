# Bug 247: `live` was false while viewers decoded the camera

A regression of the fix of bug 186, in no release.

- **Found by** a model that tested that fix, in recorded load runs.
- **Symptom.** In overload with GOPs of up to 10 s, 66 of 4,554 answers were not `live` while a viewer at the same gateway
  decoded the camera without a pause, for up to 2.4 s in a row. With faults of the wired links, 46 of 4,230 were.
- **Cause.** A gateway followed only the blocks that it had decoded itself within their deadline. So the chain broke until the
  next keyframe when the substream changed its gateway, when the previous gateway completed a block after a move, when the
  camera returned to a gateway that remembered an earlier loss, and when a late block repaired a gap.
- **Fix.** The chain follows what the gateway forwards to its viewers, from any source. The previous gateway reports its last
  decodable block in a field that it did not use, and that 0.6.0 ignores.
- **Result.** The same overload seed had 1 such answer in 5,382, at a real stall notice. With wired faults there were none in 4,140.
- **Tests.** `OverloadState.BlockThatThePreviousGatewayDecodesLastKeepsTheCameraLive`, `CameraThatReturnsToAGateway*`,
  `SubstreamThatChangesItsGateway*` and `BlockThatIsRecoveredAfterItsDeadline*` failed without the fix.
- **Limits.** By reading, a substream that moves stays not `live` until its next keyframe at a gateway without a viewer of it, unless
  one of the camera's gateways has such a viewer. After a late repair the console plays on, but `live.ts` and `watch` wait for a keyframe while `live` is true.
