# Bug 52: exports counted as live streams

**Found by** a model that reviewed the gateway, and a model that tested the API and the command line. Four runs of
`ridgeline export` closed 5 of 6 live streams, and the command failed at the stream limit.

**Cause.** Archive pages counted as live load, which closing streams could not lower. A full gateway refused every
WebSocket.

**Fix.** Pages do not count, and a WebSocket with `archive_only=true` is accepted. Accepting all was rejected, because a
viewer would return to the full gateway every 3 s.

**Tests.** `CommandFailoverTest.ExportAddsNoLiveLoadAndWorksAtTheStreamLimit`.
