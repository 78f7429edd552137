# Bug 228: an extrapolated `rtptime` overrules true sender reports

**Found by** a model that reviewed the fixes of RTSP ingest and wrote none of them, from a cost that the fix of bug 152 had
recorded. A camera queued its video for 4 s, sent true reports, and stated its last packet's timestamp plus the time since
as `rtptime`. All 542 live frames were 4 s old, against none with 0.6.0. It was never released.

**Cause.** An `rtptime` that ran between the frames' timestamps was taken for the camera's clock.

**Fix.** That check is removed. No evidence tells this camera from the one of bug 152.

**Test.** `ClockReadingTest.KeepsAReportedDelayIfRtpTimeIsExtrapolatedFromTheLastPacket`.

**Cost.** Bug 152 is open again.
