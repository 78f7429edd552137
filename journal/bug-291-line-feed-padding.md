# Bug 291: cameras that pad with LF lost video

**Found by** a model that tested the fix of bug 236, which caused it. With LF behind every packet, 326 frames were saved if
vendor data followed some packets, against 875 with 0.7.0. At 2 frames a second, 40 were saved, against 70.
**Cause.** The vendor data counted as a part of the stray bytes, which then differed from the separator. And at a low frame
rate, eight frames take longer than the hold of 1 s.
**Fix.** Padding ends at the interleaved data behind it, and eight consecutive packets prove it too. Both cameras now had as
many frames as with 0.7.0.
**Tests.** `RtspSessionTest.ReportsPaddingWithoutTheInterleavedDataBehindIt` and
`PaddingTest.LearnsPaddingBehindEveryPacketFromTheFirstFrame`.
**Parameter sets.** With LF behind each PPS alone, no frame was saved, against 875 with 0.7.0. Padding behind a parameter set now
counts as such if the SDP or an earlier packet had the same set. The test is `KeepsARepeatedParameterSetThatALineFeedFollows`.
**Open.** CR or LF that follows only some frames, and neither a parameter set nor their last slice, is never learned. Only a last
slice can be verified, and trusting the byte is bug 236. `LearnsNoLineFeedThatFollowsOnlyTheFirstSlicesOfKeyframes` is the expected failure.
