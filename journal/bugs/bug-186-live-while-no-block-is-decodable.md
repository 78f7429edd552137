# Bug 186: `live` was true while no viewer could decode the camera

- **Found by** a model that tested the fix of bug 168.
- **Symptom.** With a GOP of 10 s, no substream and an outage of 4 s, 33 of 80 answers said `live` while the last
  decodable block was up to 10 s old.
- **Cause.** Any whole block counted, also one that followed a lost block.
- **Fix.** The camera's gateway follows each stream's chain of decodable blocks, and reports a break of over 1.5 s to its
  peers in an unused value of an existing field. Stall notices are unchanged, since a viewer knows what it can decode.
- **Test.** `OverloadState.BlocksAfterALostBlockAreLiveOnlyOnceItIsRecoveredOrAKeyframeArrives`, which failed without
  the fix, and `CameraThatChangesItsGatewayWithinAGopStaysLive`.
- **Cost.** A late block or a change of gateway made a decodable camera not live until its next keyframe: bug 247.
