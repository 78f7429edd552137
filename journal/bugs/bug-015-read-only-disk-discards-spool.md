# A read-only disk made the camera discard its spool

- **Found by** a model that tested the camera node.
- **Symptom.** After a remount, 40 of 41 readable blocks were discarded. A boot on that disk also made the next boot delete its
  pending blocks.
- **Cause.** Every file was opened for writing, three failed reads discarded a block, and an epoch that the disk had failed to store
  was taken for proof of a restored backup.
- **Fix.** A file that cannot be opened for writing is opened for reading. A read error never removes a file: after three, the block is
  reported as lost and tried every minute. Nothing is discarded for an outdated epoch; see bug 20.
- **Tests.** `SpoolPermissionTest`, `SpoolTest.KeepsABlockThatCannotBeReadAndReportsIt`, and
  `UnrecalledBootTest.PendingBlocksOfAReadOnlyDiskAreArchivedOnceAndInOrder`.
- **Cost.** A block that stays unreadable counts as unsaved until the quota removes it.
