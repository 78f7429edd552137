# Bug 241: bursts of B-frames are taken for fast timestamps

**Found by** a model that reviewed the fixes of RTSP ingest and wrote none of them. Through GStreamer's server, at 5 frames
a second with B-frames, dates drifted up to 1.45 s early and the node reconnected. With 0.6.0 they were up to 1.7 s early.

**Cause.** That server paced the frames by presentation time, so they arrived in bursts. A single gain of 0.2 s in the
window of 1.5 s counted as a rate, and the bursts also spoiled the measurements that would have corrected it.

**Fix.** Timestamps of a stream with B-frames count as fast only if the frames gain more than the reorder depth plus one
interval in the longer window. In four runs the worst error was then 0.27 s, with no reconnection.

**Test.** `RtpStreamTest.TakesNoBurstsOfBFramesForFastTimestamps`.

**Cost.** At 5 frames a second with B-frames, timestamps must be about 9 to 13% fast to be corrected, by calculation, rather
than 7%.
