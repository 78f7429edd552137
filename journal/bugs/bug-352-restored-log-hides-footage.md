# Bug 352: a restored write-ahead log hid saved footage

- **Found by** a model that tested the operator's procedures.
- **Symptom.** A backup omitted `index.sqlite` but had `index.sqlite-wal`. After its restore into a sole node, complete timelines lacked footage whose files were intact.
- **Cause.** SQLite replays an old log over the newer database. Every page has a valid checksum, and the boot trusts a file's row although its extents are gone.
  The manual did not name the log.
- **Fix.** On SIGTERM a node closes its index, which removes the log, and creates `index.sqlite-closed`. The next boot discards a log beside that file. The manual names `index.sqlite*`.
- **Rejected on paper.** A generation number in the first page cannot tell a restored log from a crash inside a checkpoint. Leaving the journal mode at a stop needs free space at the next boot.
- **Tests.** `ArchiveRestoredLog.HidesNoFootageOfANodeThatWasShutDown`, `ArchiveWriteAheadLog.IsRecoveredAfterACrashThatFollowsAShutdown`.
- **Cost.** A checkpoint at each stop. Earlier versions ignore the file, and after their run it costs the log's transactions, which a boot repeats as after a power loss.
- **Limit.** That of [bug 319](bug-319-restore-overwrites-grown-segment.md): a node that has crashed must run once before the restore.
- **Closed** by [`ridgeline restore`](restore-by-import.md), which replaces the fix and the tests above.
