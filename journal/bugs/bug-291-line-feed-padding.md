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
**Other packets.** Only a frame's last slice was verified, so LF behind any other slice was never learned, and a camera that wrote
one in each keyframe had no video. The verifier now takes the slice that the bytes follow, and CR and LF count as repeats of each other.
Padding is also exempt behind a packet that is no video, or that ends with a complete SEI message, delimiter or known parameter set, in
any packetization. Of 750 frames, 550 were saved with LF behind each keyframe's first slice, and 750 with LF behind its SEI, against 0
before. Bug 236's camera had 0 of 634 pictures garbled. With a byte inserted, the verifier passed 0 to 4 of 100 inner slices, and 0 to
18 of 100 last ones. The tests are `InnerSliceTest`, `PaddingTest.KeepsEveryFrameIfALineFeedFollowsOnlyOnePacketWithoutASlice` and
`StrayBytesTest.DropsASliceThatAnInsertedByteTurnsIntoAnotherNalUnit`.
**Cost.** A rare line end behind slices costs four GOPs in each session, as any rare separator does (bug 151). 0.7.0 lost none, but
trusting one verified slice is bug 226. The proof needs four slices that end differently, so a still, noiseless picture gives none.
