# Bug 151: bytes between intact packets cost the rest of a GOP

**Found by** a model that reviewed the fixes of RTSP ingest and wrote none of them. With one empty interleaved packet in each
GOP, 35 of 250 frames were live, against 250 with 0.5.0. Vendor data on another channel, and unframed bytes, did the same.

**Cause.** The fix of bug 80 took anything but padding after a packet for its displaced end.

**Fix.** Interleaved data with a correct length is skipped. After unframed bytes the frame decides, because the framing
cannot: `SliceVerifier` keeps it if each slice decodes to its last block and ends at its stop bit. A fragment must also be as
long as the previous one. Bytes that have followed five complete frames in a row need no further check.

**Tests.** `StrayBytesTest`, and `RtspSessionTest.KeepsAPacketThatInterleavedDataOtherThanRtpFollows`.

**Failed on the way.** Recurrence alone does not cover random bytes. Increasing the arithmetic code by only 2 to 6 units
refused 29% of a moving H.265 clip's intact frames, and 99% of a still one's: neighboring codes give the same picture.

**Cost.** In nine CABAC clips, 96 to 100% of the intact frames passed; a refused one costs the rest of its GOP. A check took
12 ms at 320x180 and 170 ms at 1080p on a busy machine. The check is not a checksum. With bytes inserted anywhere in a
slice, 7 of 1,056 frames passed, and with bytes inserted into its last 30 bytes 50 of 1,053. So after one failure, only
the third success in a row counts.
