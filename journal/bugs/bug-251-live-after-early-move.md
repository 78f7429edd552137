# Bug 251: `live` was true if a camera changed its gateway just after a lost block

- **Found by** a model that tested the fixes of 0.7.0. A remainder of bug 244.
- **Symptom.** With a GOP of 10 s, `live` stayed true until the next keyframe in 2 of 12 trials, although no viewer
  could decode.
- **Cause.** The new gateway took a peer's newest block for decodable, unless the peer was primary and had waited 1.5 s
  for the missing one.
- **Fix.** A primary gateway reports a missing block at once, in a value that 0.7.0 reads as before. For a standby
  gateway, the last decodable block that it already reported is compared with its newest. The first part alone left 2
  and 3 of 12 trials wrong.
- **Tests.** `OverloadState.CameraThatChangesItsGatewayJustAfterALostBlockIsNotLive` and
  `BlockAfterALostOneThatAStandbyGatewayDecodesIsNotLive`. Both failed without the fix.
- **Cost.** Two more reports for each overtaken block. If the missing block is completed at the new gateway and nobody
  watches, `live` can be false until the next keyframe.
