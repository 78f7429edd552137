# Bug 151: bytes between intact packets cost the rest of a GOP

**Found by** a model that reviewed the fixes of RTSP ingest and wrote none of them. With one empty interleaved packet in each
GOP, 35 of 250 frames were live, against 250 with 0.5.0. Vendor data on another channel, and random bytes, also cost the
rest of each GOP.

**Cause.** The fix of bug 80 takes anything but padding after a packet for its displaced end.

**Fix.** Interleaved data whose length leads exactly to the next packet or message is skipped, whatever it holds.

**Tests.** `RtspSessionTest.KeepsAPacketThatInterleavedDataOtherThanRtpFollows` and
`DropsAPacketThatInterleavedDataWithAWrongLengthFollows`.

**Open.** Unframed bytes still cost the rest of the GOP: 32 of 250 frames were live. A packet whose length is too short
has the same framing, and passing that on garbles the GOP without a gap, which is worse. Decoding the frame with and
without the bytes might tell the two apart, and was not tried. `DropsAnIntactPacketThatUnframedBytesFollow` is the
expected failure.
