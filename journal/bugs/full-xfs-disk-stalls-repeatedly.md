# A full XFS disk stalled an archive node repeatedly

- **Cause.** A full disk frees files at once only if its capacity, which is file sizes plus free bytes, is what it was during the first 30 s wait. XFS and Btrfs free
  a removed file in the background, so the capacity dips after each removal. A dip was recorded as the limit, its end counted as regained space, and the wait recurred.
- **Fix.** The capacity may lack the files that were removed in the last 40 s. A deletion records the capacity of the wait, or the quota, and not a momentary one.
- **Cost.** On a disk that is already too small, another program can take up to 40 s of turnover without the wait. The limit of a tenth still holds.
- **Test.** `ArchiveSmallDisk.StallsOnlyOnceIfRemovedFilesAreFreedLate`.
