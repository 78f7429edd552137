# Bug 333: `best` did not use the substream after a gap on the wired side

- **Found by** a model that tested the gateways and clients. 0.7.0 has it too.
- **Symptom.** With a main GOP of 10 s, a cut of 3 s of the viewer's line, or a pause of the gateway that serves `live.ts`, froze the picture for 9.5 s. The paused gateway listed the camera as `live` meanwhile.
- **Cause.** The camera's blocks were confirmed, so it sent no substream, and nobody requested it. A player that shows every frame cannot be given the blocks that are over 2 s old.
- **Fix.** While the main stream arrives but has been unplayable for 2 s, `watch` and `live.ts` request the substream. The request keeps the subscription's cursors, since a new subscription would repeat a GOP.
- **Tests.** `BrokenGopTest.*`, which failed without the fix, `PlayoutTest.NeedsTheSubstreamFromAGapInALongGopToTheNextKeyframe` and `WiredGap.ViewerRequestsTheSubstreamWithoutLosingOrRepeatingABlock`. In the script, both faults of 3 s froze the picture for 3 to 3.2 s.
- **Cost.** The substream's airtime until the next main keyframe.
