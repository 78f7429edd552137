# Bug 86: a growing queue without reports passes for slow timestamps

**Found by** a model that tested RTSP ingest. At 80% of real time, dates were 6 s late after 30 s.

**Cause.** A prompt reply and a constant rate counted as proof of slow timestamps.

**Fix.** If the first PLAY gave an `rtptime`, the node repeats PLAY, which RFC 2326 defines as harmless, and measures
the rate from two replies. It never does so while reports arrive, or after a refusal. With a probe forced in every
session, the tests against GStreamer's server passed.

**Tests.** `ClockReadingTest.TellsAGrowingQueueFromSlowTimestamps` and
`RtspSessionTest.ReadsTheStreamClockUntilTheCameraRefusesARepeatedPlay`.

**Open.** Take a camera with neither reports nor `rtptime` that sends 10 frames a second stamped as 15. It may capture
10 and be live, or capture 15 and queue them. Every byte and arrival time is the same. The answer that is safe for both
is never to call it live, but the first camera is a supported one (wrong frame rates of 17% or more), so it plays. Below
17%, both now count as a queue (bug 81). `TakesAFastGrowingQueueWithoutReadingsForSlowTimestamps` is the expected
failure.
