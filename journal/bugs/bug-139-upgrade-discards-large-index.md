# Bug 139: the upgrade discarded every index above 64 MiB

**Found by** a model that reviewed the archive's fixes; a regression of bug 8's fix, never released. Upgraded indexes of
106 and 516 MiB failed their checksums and were rebuilt, and one of 13 MiB did not. Their rows were generated.

**Cause.** The VFS added checksums only once it had seen a header that reserves room for them. `VACUUM INTO` writes the
pages that overflow its cache before the header.

**Fix.** A file has checksums until its header says otherwise.

**Test.** `ReleasedArchiveWithHolds.IndexLargerThanThePageCacheIsUpgradedIntact`.

**Cost.** None. The first start with the 516 MiB index took 19 s on a busy machine, before this fix.
