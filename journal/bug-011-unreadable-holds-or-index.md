# Bug 11: a read error on the holds or the index kept a node down

**Found by** a model that tested the archive. The node retried every second.

**Cause.** Only wrong content counted as damage.

**Fix.** Three failed reads of `holds` count as damage, which a peer repairs. A read error in the index discards its
files and rebuilds it, in memory if the new file fails too.

**Tests.** `ArchiveHolds.UnreadableFileIsRestoredByAPeer` and `ArchiveIndexFile.IsNotNeededIfUnreadable`.
