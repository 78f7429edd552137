# Bug 366: SIGTERM of an archive node dropped the logouts of its last second

- **Found by** a model that tested the fix of bug 281.
- **Symptom.** After two logouts within 1 s and a stop of all running nodes, a gateway that had been down accepted the second session.
- **Cause.** The file is written at most once a second, and not at the stop.
- **Fix.** The stop writes it.
- **Test.** `ArchiveEndedSessions.AreSavedAtAShutdown`, which failed without the fix. The script passes.
- **Cost.** One write at a stop.
