# Bug 152: sender reports that are wrongly ahead keep a camera from being live

**Found by** a model that reviewed the fixes of RTSP ingest and wrote none of them. With the reports' RTP time 5 s ahead, no
frame was live, against all with 0.5.0. The footage was saved, and dated 5 s early.

**Cause.** The fix of bug 83 took a report that is 2 to 60 s ahead of the frames for their delay, without a second opinion.

**Fix.** The delay still counts at once, but the frames are held while the node repeats PLAY. If `rtptime` is a running
clock, and not a packet's timestamp plus a constant, it decides, and the session's reports are corrected by the difference.
The script now has 250 of 250 frames live.

A repeated PLAY can itself make the timestamps jump to the camera's clock, as live555 does. That step was taken for a
catch-up, and is now bridged.

**Tests.** `ClockReadingTest.CorrectsReportsThatAreAheadOfARunningRtpTime`, `KeepsAReportedDelayUnlessARunningRtpTimeRefutesIt`,
`KeepsTheAgeOfAQueueInACameraWhoseReportsWereCorrected` and `KeepsTheAgeIfAProbeRebasesTheTimestamps`.

**Open.** If the reports are the camera's only clock, one that queues its video for 5 s sends the same bytes at the same
times. Packet and octet counts do not help: they match what has arrived in both cases if the queue precedes the
packetizer. The safe answer for both stays "not live". `TakesReportsThatAreWronglyAheadForADelay` is the expected failure.

**Cost.** Such a session holds its frames for up to 1.5 s and six frame intervals, once. A camera that queues its video,
reports its true clock, and extrapolates `rtptime` from the time at which it sent its last packet is now taken for live.
