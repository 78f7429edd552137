# Bug 319: a restore overwrote a segment that had grown since the backup

- **Found by** a model that tested the operator's procedures. A variant of bugs 209 and 273.
- **Symptom.** After `cp -a` of a recent backup into all stopped nodes, the 4.5 s since the backup were gone, held footage included, and the timeline was complete.
- **Cause.** The backup has a prefix of the active segment, which keeps its name while it grows, for up to an hour.
- **Fix.** On SIGTERM a node renames its segments, so the prefix is restored beside the whole file. A boot already merges blocks that are in two segments.
  The new number is 500 µs later, which keeps the segment's age and its side of a jump of the storage clock.
- **Rejected on paper.** Compacting at SIGTERM can take minutes. A second hard link shares the inode, which `cp` truncates. Renaming the segment while it grows makes a backup miss it.
- **Tests.** `ArchiveGrownSegment.Survives*`, `UpTest.ArchiveNodeRenamesItsSegmentsOnSigterm`.
- **Cost.** Up to four renames and a sync of the directory at each stop. SIGTERM now waits for the boot and for the disk. The format is unchanged.
- **Open.** A node that has crashed, and has not run since, still has the old name. The manual says to start and stop it before the restore.
  `ArchiveGrownSegment.IsOverwrittenByARestoreDirectlyAfterACrash` is the expected failure.
- **Closed** by [`ridgeline restore`](restore-by-import.md), which replaces the fix and the tests above.
