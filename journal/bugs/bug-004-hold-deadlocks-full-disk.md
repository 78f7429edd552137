# Bug 4: a hold and a full disk stopped a node for good

**Found by** a model that tested the archive. The node committed 0 blocks 45 to 60 s after its disk filled.

**Cause.** A file with held extents was deleted only after they had been copied, which needs space. The reserve for that
existed only without a quota, and could not be made once the disk was full.

**Fix.** The reserve is gone. On a full disk the node punches holes where the unheld records are, which needs no space.
It renames the file first, so that an index that could not be written does not list the deleted footage after a restart.
A file with a second hard link, or on a file system without holes, is skipped.

**Tests.** `ArchiveFullDisk.HoldOnEveryFileUnderAQuotaDoesNotStopRecording`,
`HoldThatIsAddedMeanwhileDoesNotStopRecordingAndSurvivesARebuild` and `IndexFromBeforeARestartListsNoDeletedFootage`.

**Cost.** Without hole punching, a full disk frees only files that have no held footage.
