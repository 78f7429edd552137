# Bug 152: sender reports that are wrongly ahead keep a camera from being live

**Found by** a model that reviewed the fixes of RTSP ingest and wrote none of them. With the reports' RTP time 5 s ahead, no
frame was live, against all with 0.5.0. The footage was saved, and dated 5 s early.

**Cause.** The fix of bug 83 takes a report that is 2 to 60 s ahead of the frames for their delay.

**Tried.** The node repeated PLAY, and corrected the reports if `rtptime` was a running clock that contradicted them. The
script then had 250 of 250 frames live, but a queueing camera was live too (bug 228), so this was undone. One part stays:
a repeated PLAY can make the timestamps jump to the camera's clock, as live555 does. That step was taken for a catch-up,
and is now bridged (`ClockReadingTest.KeepsTheAgeIfAProbeRebasesTheTimestamps`).

**Open, and no fix is possible.** A camera that queues its video for 5 s sends the same bytes at the same times, both without RTP-Info and if it
extrapolates `rtptime` from its last packet. Packet and octet counts do not help: they match what has arrived in both cases
if the queue precedes the packetizer. The safe answer for both is "not live". A parallel session does not help either, since the queue
may precede all sessions. `ClockReadingTest.TakesReportsThatAreWronglyAheadForADelay` and
`TakesReportsThatAreAheadOfARunningRtpTimeForADelay` play both cameras, and assert identical input before their expected failure.

**Marked.** "Age unverified" does not cover this, since the camera gives readings and is not live. Instead, footage is marked as
estimated while over 1 s of its delay rests on readings alone. Both expected failures now assert that mark. A camera that truly queues
gets it too, and the other camera is still not live.
