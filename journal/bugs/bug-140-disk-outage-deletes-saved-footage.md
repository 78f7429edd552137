# Bug 140: an outage of the whole disk deleted saved footage

**Found by** a model that reviewed the archive's fixes; a regression of the fixes of bugs 7, 11, 129 and 130, never
released. After 40 s in which all of a sole node's I/O failed, 21 of 22 held seconds remained, in a complete timeline.
0.5.0 kept all 22. The lost second was one segment, which can hold an hour.

**Cause.** Each of those fixes took an I/O error for damage to one file. Retention forgot a file that it could not
remove, and the failed write to the index discarded the index. The storage was opened again, gave up its segment after
30 s of read errors, and deleted it when the disk returned. A rebuild gave up one chunk file every 30 s.

**Fix.** Before it gives up bytes, forgets a file or discards the index, the node writes, syncs, reads and removes a new
file. If that fails too, the disk is offline and the node waits. Deferred writes to the index also wait for this probe.

**Tests.** The `ArchiveDiskOutage` tests.

**Cost.** A node whose index is unreadable and whose disk also fails all writes stays down, and serves no reads.
