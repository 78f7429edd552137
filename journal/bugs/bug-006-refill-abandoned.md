# Bug 6: a full disk ended a refill for good

**Found by** a model that tested the archive. The node copied 32 of 164 blocks, and reported itself reconciled.

**Cause.** A refill copies the newest first, so the file that a full disk deleted was recent. All blocks below it then
counted as expired, permanently.

**Fix.** Marks from deletions for lack of space are kept apart, with the capacity at that time. Once the quota and the
disk allow more, the node withdraws them and repeats its passes. The upgrade of the index withdraws all earlier marks,
so nodes that bug 2 or 6 affected fetch what their peers still have.

**Tests.** `ArchiveRefill.ResumesWhenAFullDiskHasRoomAgain` and `ArchiveRetention.RaisedQuotaIsFilledFromPeers`.

**Cost.** Index version 3.
