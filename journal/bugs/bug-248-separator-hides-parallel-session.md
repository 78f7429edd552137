# Bug 248: a separator hides a parallel session's frames

**Found by** a model that checked the second round of fixes of RTSP ingest and wrote none of them. A camera without readings
wrote 3 constant bytes after each packet, and sent at 80% of real time. 378 of 494 live frames were over 2.2 s old, the
oldest 5.9 s.

**Cause.** `read_parallel_session` ignored packets that stray bytes follow. It ended with a timeout and without a reading,
so the queue was taken for slow timestamps.

**Fix.** It takes those packets too, since it uses only their timestamps. Then 0 of 417 live frames were that old.

**Test.** `ParallelSessionTest.MeasuresFramesThatASeparatorFollows`.
