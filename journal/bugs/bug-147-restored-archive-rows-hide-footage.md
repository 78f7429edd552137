# Bug 147: restored rows of removed archive nodes hid footage

**Found by** a model that reviewed the archive's fixes. `provision` accepted three such rows at once, and 19 and 20 of 20
complete timelines then lacked saved footage. With placed cameras, a restored node got none.

**Cause.** The fixes of bugs 12 and 120 recognized an added node only by a new index.

**Fix.** They compare the nodes that are present before and after the run.

**Tests.** The `RestoredArchiveRows` tests.
