# Bug 151: bytes between intact packets cost the rest of a GOP

**Found by** a model that reviewed the fixes of RTSP ingest and wrote none of them. With one empty interleaved packet in each
GOP, 35 of 250 frames were live, against 250 with 0.5.0. Vendor data on another channel, and unframed bytes, did the same.

**Cause.** The fix of bug 80 took anything but padding after a packet for its displaced end.

**Fix.** Interleaved data with a correct length is skipped. Unframed bytes are skipped once `SeparatorDetector` has learned
them: they have followed five frames of the session, and four of those ended differently and decoded exactly to their stop
bits. With the same 3 bytes in each GOP, 242 of 250 frames were live from the tenth second on.

**Tests.** `StrayBytesTest`, and `RtspSessionTest.KeepsAPacketThatInterleavedDataOtherThanRtpFollows`.

**Failed on the way.** Keeping every frame that decodes to its stop bits passed garbled video (bug 226) and stalled ingest
(bug 227). Increasing the arithmetic code by only 2 to 6 units refused 29% of a moving H.265 clip's intact frames, and 99%
of a still one's: neighboring codes give the same picture.

**Second fix.** A separator is also learned from the inner packets of a frame, and packets are held for up to 1 s while it is
learned (bug 236). A camera that writes it at least five times a second now loses nothing, instead of its first GOPs in each
session. `PaddingTest.KeepsEveryFrameOfACameraThatAlwaysWritesTheSameBytes` is the test. Bug 257 added separators of one byte.

**Open.** Bytes that vary still cost the rest of the GOP, and so does a rarer separator until it is learned in each session. A
packet into which bytes were inserted has the same framing, and about 5% decode exactly to their end, so keeping it could
garble video. `StrayBytesTest.DropsAnIntactFrameThatOtherStrayBytesFollow` is the expected failure.

**Cost.** Up to 32 verifications for each session, of 2 to 10 decodes each, on a thread of their own.
