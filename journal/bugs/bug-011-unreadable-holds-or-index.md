# Bug 11: a read error on the holds or the index kept a node down

**Found by** a model that tested the archive. The node retried every second.

**Cause.** Only wrong content counted as damage.

**Fix.** An unreadable `holds` counts as damaged until a peer restores it or a retry succeeds. A read error in the index
discards its files and rebuilds it, in memory if the new file fails too.

**Tests.** `ArchiveHolds.UnreadableFileIsRestoredByAPeer` and `ArchiveIndexFile.IsNotNeededIfUnreadable`.

**What failed.** Giving up after three reads left a sole node without its holds after a brief error
(`TransientReadErrorOnASoleNodeLosesNoHold`).
