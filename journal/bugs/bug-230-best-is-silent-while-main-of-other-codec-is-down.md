# Bug 230: `best` played nothing while a main stream of another codec was down

- **Found by** a model that tested the fix of bug 175, of which it is a regression.
- **Symptom.** With an H.265 main stream off and an H.264 substream arriving, the camera was listed as live, and a new `live.ts?stream=best`
  had no frame in 25 s. 0.6.0 sent 375, and the control with one codec 388.
- **Cause.** A cached main keyframe of any age excluded the substream (`Playout::can_play_substream`).
- **Fix.** Before its first picture, an output accepts the other codec once the main stream has been absent for 5 s. The script
  then got 313 frames.
- **Test.** `PlayoutTest.StartsOnASubstreamOfAnotherCodecOnlyAfterTheMainStreamHasStopped`, which failed without the fix.
- **Cost.** Such an output ends when the main stream returns, as in 0.6.0.
