# Bug 138: the second moment of a clock step lacked its lead-in

**Found by** the model that fixed the exports. If a step back put two moments into a range, the second began only at a
keyframe after `begin`.

**Cause.** Only the first block of a read got a lead-in.

**Fix.** The reader requests one whenever the footage enters the range again at `begin`.

**Tests.** `ArchiveReadTest.BothMomentsOfAClockStepStartAtAKeyframeBeforeBegin`.
