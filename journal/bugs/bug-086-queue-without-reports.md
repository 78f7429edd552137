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

**Tried and undone.** Matching both sessions' pictures found a queue that grows in every session of a shared encoder, but
misdated looped video (bug 297).

**Fourth fix.** A parallel session that keeps to its timestamps while the first falls behind proves a queue, with any encoder and origin
(`FindsAGrowingQueueByTheRateOfAParallelSessionWithAnotherOrigin`). Behind GStreamer's server, that took the
misdated frames from 428 of 560 to 0 of 694.

**Open, and no fix is possible** for a camera without readings whose queue precedes all its sessions. One camera captures 15
frames a second at night, stamps them as 30, and is live. Another captures 30, and its queue sends 15.
`TakesAFastGrowingQueueWithoutReadingsForSlowTimestamps` plays both, each with a parallel session, and asserts identical input
before its expected failure. A frame rate in the SDP or in ONVIF says 30 for both. No date is right for both, and "never live"
would blind the first camera every night, so it plays. A queue cannot grow for ever, so the second camera is the rarer one. Below
17%, both count as a queue (bug 81). A queue also stays hidden if it grows in every session, and their timestamps have different origins.

**Marked.** While a slow rate rests on the frames alone, the age is unverified (bug 83) and the dates are estimated.
