# Bug 298: a transcoded path published an old frame after an outage

**Found by** a model that tested the fixes of bugs 197 and 272. After an outage of 6 s, a reader got a frame that was 6.5 s old.
**Cause.** With B-frames, the transcoder's decoder holds pictures until later frames arrive.
**Fix.** At a keyframe after a gap of 1 s or more, the held pictures are discarded. That keyframe is output at once, so that a
camera that sends only keyframes still has video.
**Test.** `IdrKeyframeTest.GivesNoPictureFromBeforeAGapAfterIt`.
**Cost.** These paths omit the last pictures before such a gap, as many as the reorder depth.
