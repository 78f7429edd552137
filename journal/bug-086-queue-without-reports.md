# Bug 86: a growing queue without reports passes for slow timestamps

**Found by** a model that tested RTSP ingest. At 80% of real time, dates were 6 s late after 30 s.

**Cause.** A prompt reply and a constant rate counted as proof of slow timestamps.

**Fix.** If the first PLAY gave an `rtptime`, the node repeats PLAY, which RFC 2326 defines as harmless, and measures
the rate from two replies. It never does so while reports arrive, or after a refusal. With a probe forced in every
session, the tests against GStreamer's server passed.

**Tests.** `ClockReadingTest.TellsAGrowingQueueFromSlowTimestamps` and
`RtspSessionTest.ReadsTheStreamClockUntilTheCameraRefusesARepeatedPlay`.

**Second fix.** A camera without readings gets a parallel session once its frames fall steadily behind, as in bug 83. If that
is ahead and runs in real time, the delay is a queue. Being ahead alone was not enough: a camera with slow timestamps that
starts each session's at its clock was reconnected again and again. With RTP-Info removed from the script's camera, 0 of 703 frames were misdated. The test is
`FindsAQueueWithoutReadingsByAParallelSession`.

**Third fix.** A repeated PLAY that the camera never answered blocked round trips and the parallel session. With 0.6.0, 24
of 721 saved frames were dated over 1 s late. A keep-alive now follows after 0.5 s, and if its reply comes first, the PLAY
counts as refused: 0 of 752 were misdated. A timeout alone would also have ended the probes after a stalled connection. The
test is `RtspSessionTest.StopsRepeatingPlayOnlyIfTheCameraSkipsItsReply`.

**Open.** Take a camera without readings that sends 10 frames a second stamped as 15, in every session. It
may capture 10 and be live, or capture 15 and queue them. Every byte and arrival time is the same, and a frame rate in the
SDP or in ONVIF says 15 in both cases. The answer that is safe for both is never to call it live, but the first camera is a
supported one, so it plays. Below 17%, both count as a queue (bug 81).
`TakesAFastGrowingQueueWithoutReadingsForSlowTimestamps` is the expected failure.
