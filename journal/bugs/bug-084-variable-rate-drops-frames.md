# Bug 84: a variable frame rate is taken for damage

**Found by** a model that tested RTSP ingest. With one pause of 16 intervals in each GOP, 80 of 360 frames were saved.

**Cause.** `frame_num` was assumed to wrap at 16, and any hole's length was converted to a frame count.

**Fix.** The period comes from the SPS, and a hole's length counts only after 8 frames at a constant rate. The script
saves 354 of 354 frames. At a constant rate, a pause of exactly one period still cannot be told from a loss, and counts
as one.

**Tests.** `OmittedFrameTest.KeepsEveryFrameAfterAPauseThatIsNoPeriodOfFrameNum` and
`KeepsEveryFrameAtAVariableFrameRate`.
