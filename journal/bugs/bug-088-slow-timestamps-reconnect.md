# Bug 88: slow timestamps with rare reports reconnect for ever

**Found by** a model that tested RTSP ingest. With a report every 10 s, the node reconnected every 12 s, and 37% of
frames were live.

**Cause.** One report switched off the other evidence for good, and the timeout ended each session before its second
report.

**Fix.** The rate that readings last showed is remembered, and prompt replies may confirm it in a new session. The
timeout is 70 s while a pair of reports may still explain the delay, and reports are no longer expected after 70 s
without one. The script has 825 of 825 frames live.

**Tests.** `ClockReadingTest.KeepsASessionWithSlowTimestampsAndRareReports`.

**Second fix.** One report at the start and then one a minute switched off the probes and the frames' own rate for that minute, so
frames were dated up to 20 s early. Now a repeated PLAY, or a parallel session, follows 6 s after the last report, and the frames' rate
counts after 11 s, back to where they began to fall behind. The script has 825 of 825 frames live, in one session, and a worst error of 0.13 s.
Removing only the last 4.5 s of the error left up to 1.2 s, and a reconnection, if the first report came after 4 s.

**Cost.** A queue that grows by 17% or more ahead of all sessions, in a camera with rare reports and no RTP-Info, passes for slow timestamps
until the second report, marked as unverified and estimated. After that the node waits 70 s for reports again.
The tests are `DatesSlowTimestampsWithASingleReport`, `FindsAGrowingQueueWithASingleReport*` and `WaitsForRareReportsOnceTheyHaveShownAQueue`.
