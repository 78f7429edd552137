# Bug 333: `best` does not use the substream after a gap on the wired side (open)

- **Found by** a model that tested the gateways and clients.
- **Symptom.** With a main GOP of 10 s, a cut of 3 s of the viewer's line, or a pause of the gateway that serves `live.ts`, freezes the picture until the next main keyframe.
  The paused gateway lists the camera as `live` meanwhile. 0.7.0 has it too.
- **Cause.** The camera's blocks were confirmed, so it sends no substream, and nobody requests it. A player that shows every frame cannot be given the blocks that are over 2 s old.
- **Open.** Nothing was built. `watch` and `live.ts` would have to subscribe again with a request for the substream, until the next main keyframe.
- **Test.** `WiredGap.BestStreamFreezesUntilTheNextMainKeyframe` is the expected failure.
