# Bug 229: a refused second session blocks the next connection for 2 minutes

**Found by** a model that reviewed the fixes of RTSP ingest and wrote none of them. A camera without readings started slowly,
and answered a second session with status 401. After its first session ended, it had no video for the remaining 20 s of
the run. 0.6.0 reconnected at once.

**Cause.** The parallel session of bug 83 counted as a rejected login, which makes both streams wait. So did the session
that replaces a late one.

**Fix.** The rejection of a second session starts no wait, and the source opens no further one. It lengthens the wait
after a real rejection by one step, to allow for a camera that has counted it as a failed login.

**Tests.** `SecondSessionTest.ReconnectsWithoutALoginBackoffAfterASecondSessionWasRejected` and
`LoginGateTest.ARejectedSecondSessionStartsNoBackoffButCountsAsAFailure`.
