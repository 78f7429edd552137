# Bug 10: a brief full disk deleted footage at once

**Found by** a model that tested the archive. Under a quota, 6 s of a full disk deleted about 10 of 120 MiB.

**Cause.** Any early deletion, also by the quota, switched off the 30 s wait.

**Fix.** The wait is skipped only if the disk fills again at the capacity, used plus free bytes, at which it had stayed
full for 30 s.

**Tests.** `ArchiveFullDisk.BriefOneDeletesNothingAfterTheQuotaHasDeleted` and `BriefOneDeletesNothingAfterALongOne`.

**Not changed.** The peak size is per boot. A stored one would stop a node for good whose disk had shrunk by more than a
tenth.
