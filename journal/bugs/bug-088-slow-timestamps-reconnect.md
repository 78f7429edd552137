# Bug 88: slow timestamps with rare reports reconnect for ever

**Found by** a model that tested RTSP ingest. With a report every 10 s, the node reconnected every 12 s, and 37% of
frames were live.

**Cause.** One report switched off the other evidence for good, and the timeout ended each session before its second
report.

**Fix.** The rate that readings last showed is remembered, and prompt replies may confirm it in a new session. The
timeout is 70 s while a pair of reports may still explain the delay, and reports are no longer expected after 70 s
without one. The script has 825 of 825 frames live.

**Tests.** `ClockReadingTest.KeepsASessionWithSlowTimestampsAndRareReports`.
