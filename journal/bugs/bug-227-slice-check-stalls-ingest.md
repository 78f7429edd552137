# Bug 227: the check of a frame's slices stalls ingest

**Found by** a model that reviewed the fixes of RTSP ingest and wrote none of them. At 1080p with 68 slices and stray bytes
every 4 s, video was up to 3.9 s late on a busy machine. In two runs, 147 and 213 of 450 frames were live, against 447 of 451
with 0.6.0. It was never released.

**Cause.** The fix of bug 151 decoded the whole frame up to eight times for each slice, on the thread that receives it.

**Fix.** Only stray bytes that repeat cause decoding, of one slice's variants, on another thread, and at most 32 times in
a session. The script now has 446 of 450 frames live.

**Tests.** `StrayBytesTest.LearnsTheSeparatorInTheBackground` covers the thread. No test measures time.

**Cost.** The end of a session waits for a verification in progress, which has at most 10 decodes.
