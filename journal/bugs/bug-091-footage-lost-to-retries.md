# Bug 91: footage is lost to backoffs and a dropped backlog

**Found by** a model that tested RTSP ingest. One rejection cost 6 minutes, a reachable camera waited 29 s, and a
reconnection lost 3.26 s.

**Cause.** Both streams counted one rejection each. A connection attempt shared the timeouts of a slow camera. A late
session was closed with its backlog.

**Fix.** A rejection of a stream that had played stops both for the first 2 minutes, and counts once. An attempt to
connect ends after 5 s. A late session is drained while `StandbySession` records its successor, whose input then goes
through the same ingest. The scripts resume after 120 s and 1.0 s, and the largest hole is one frame interval.

**Tests.** `LoginGateTest.TwoPlayingStreamsThatAreRejectedTogetherBackOffOnce`,
`RtspConnectionTest.GivesUpAConnectionAttemptThatGetsNoAnswer` and
`BacklogTest.SavesTheBacklogOfALateSessionThatItReplaces`.

**Cost.** Live video resumes only after the backlog. A camera that allows one session, or sends under two thirds of real
time, still loses it: its queue would have to grow without bound, or it would never be live.
