# Bug 81: a slowly growing queue is forgiven as drift

**Found by** a model that tested RTSP ingest. After 140 s at 1.8%, dates were 2.28 s late and still growing.

**Cause.** Any prompt reply forgave 2% of delay, whatever the sender reports said.

**Fix.** Drift beyond 200 ppm is forgiven only as far as two clock readings show it. Without readings, a slow clock and
a growing queue send the same packets at the same times, so both count as a queue. The node replaces the session at 0.5
s, and saves its backlog (bug 91). The script now saves 3,497 frames in 140 s, none misdated.

**Tests.** `SourceClockTest.KeepsTheDelayOfASlowlyGrowingQueueWithSenderReports` and
`TakesASlowClockWithoutReadingsForAGrowingQueue`. `FollowsADriftingClockForHours` required 1% to be forgiven without
evidence, which is this bug. It now runs with sender reports, and without them for a fast clock and 100 ppm.

**Cost.** A camera without readings whose clock is slow by over 200 ppm is dated up to 0.7 s early, and gets a new
session each time that it reaches that.
