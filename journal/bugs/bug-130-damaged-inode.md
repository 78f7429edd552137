# Bug 130: a file that could not be opened stopped the node

**Found by** a model that tested the archive. With one damaged ext4 inode, nothing was repaired, and the node later
committed 0 blocks.

**Cause.** Errors in opening a file never counted as damage, and retention retried its removal for ever.

**Fix.** They count like read errors (bug 129), and a file that is too damaged to be removed is forgotten.

**Tests.** `ArchiveReadError.DamagedInodeIsRepairedAndDoesNotStopRetention`.

**What failed.** Reporting each record once missed its second extent.
