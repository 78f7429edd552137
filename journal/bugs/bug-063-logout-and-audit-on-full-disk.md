# Bug 63: a full disk broke logouts, and SIGTERM lost audit entries

Found by two models, which tested the clients and looked for crashes.

**Symptom.** On a full disk, a logout gave 500 and left the request's second session valid, and a torn audit line
swallowed the next. SIGTERM lost 1 to 10 entries of confirmed pins in 5 of 20 restarts.

**Cause.** The failed save threw out of the loop over the sessions. Audit lines queued behind a sync while the response
left, and a failed write was neither undone nor repeated.

**Fix.** A logout ends all its sessions and then saves. If that fails, or hangs for 20 s, it gets 503, and the save is
repeated every second. A response waits until its audit line is written, which also covers SIGKILL; a signal handler
would not. Syncs have their own thread. A failed write is truncated away, goes to the process's log, and is repeated.
A line that a power loss tore is ended before the next, and each line goes to the file of its own day.
An unreadable `records.json` stopped the start; it is now moved aside like a damaged one.

**Tests.** `SessionTest.UnreadableRecordsAreRestoredFromAPeer`,
`SessionTest.LogoutEndsEverySessionOnAFullDiskAndIsStoredLater`, `AuditTest.*`.

**Cost.** When the disk starts to hang, responses wait 2 s for it; later ones do not.
