# Bug 359: a shifted slice passed for a complete NAL unit

- **Found by** a model that tested the fix of bug 291, which caused it. It was never released.
- **Symptom.** With a byte inserted into the RTP header of a packet that ended in 0x80 and LF, a frame lacked its later slices.
- **Cause.** The payload then begins with the SSRC's last byte, and any NAL unit that was no slice and ended in 0x80 counted as complete.
- **Fix.** Only an SEI message or filler data does, and only with the previous packet's SSRC.
- **Test.** `StrayBytesTest.DropsAShiftedSliceThatEndsLikeAnSeiMessage`, which failed without the fix.
- **Limit.** An SEI header that is inserted exactly before such a slice still passes. That is about one in 10^9 random insertions, by calculation.
