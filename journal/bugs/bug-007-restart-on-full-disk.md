# Bug 7: a node did not start on a full disk

**Found by** a model that tested the archive. It logged `disk I/O error` every second.

**Cause.** SQLite created a shared-memory file, because the first read preceded the exclusive lock. Retention also
needed several writes to the index before it could delete a second file.

**Fix.** The lock comes first. A transaction that cannot be written is repeated inside one that stays open in memory,
and is committed when the disk has room. If no index can be created at all, the node uses one in memory until its next
start.

**Tests.** `ArchiveFullDisk.NodeThatRestartsServesFootageAndRecordsAgain`,
`NodeWithoutAnIndexServesFootageAndRecordsAgain` and `DeletionContinuesWhileTheIndexCannotGrow`. They inject ENOSPC into
SQLite's system calls.
