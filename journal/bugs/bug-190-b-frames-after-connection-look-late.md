# Bug 190: a connection inside a GOP dates a stream with B-frames early

**Found by** a model that checked a record of clients' requests. At 5 frames a second, dates were up to 0.96 s early, the node
reconnected after 12 s, and exports listed false gaps.

**Cause.** Before the first keyframe the reorder depth is unknown, so the first decode times were too late. They then stood
still while the timeline learned the depth, which counted as a delay that never drained. Those steps also brought the
measured frame interval down to 0.

**Fix.** In such a stream's first 32 frames, what the decode times lose against the timestamps is taken off the delay. Forced
steps no longer count for the interval, which is also limited by the distance between neighboring timestamps.

**Tests.** `RtpStreamTest.FindsNoDelayInPunctualBFramesAfterJoiningAGop` joins at every position of three GOP structures.
`KeepsTheAgeOfAStallAmongBFramesBeforeTheFirstKeyframe` shows that a real delay stays.
