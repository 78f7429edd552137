# Bug 330: a link into an open GOP showed no picture

- **Found by** a model that tested the console. 0.7.0 has it too.
- **Symptom.** With open GOPs without a B-pyramid, 4 of 20 saved moments gave "This browser cannot start the stream", or "Loading" for ever.
- **Cause.** Chromium fails when it starts at such a keyframe whose `frame_num` is 0. The player did not try another, and the decoder skipped the next keyframe too, without a notice.
- **Fix.** A reading whose first keyframe is rejected starts again from the previous one. The decoder tries every keyframe, and a picture ends its notice.
- **Test.** "shows every recorded moment of open GOPs" in `web/tests/browser/codecs.test.ts`, which failed without the fix. The script got a picture at all 20 moments.
- **Cost.** A second read at those keyframes. Where no previous GOP exists, at the start of live video or after a gap, the browser still loses that one GOP, and says so.
