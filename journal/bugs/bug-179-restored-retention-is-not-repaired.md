# Bug 179: footage that a wrong retention had deleted was never copied back

- **Found by** a model that tested the archive.
- **Symptom.** A short `retention_days` was applied to two nodes and reverted. The footage stayed on the third alone, and retiring
  that node lost all 4.0 s of it.
- **Cause.** A deletion by age left a permanent mark in the index, which repair honors.
- **Fix.** The mark records the retention period, in a column that it left 0, and a node that starts with a longer one withdraws it.
- **Test.** `ArchiveRetention.RaisedRetentionPeriodIsFilledFromPeersButAnUnchangedOneIsNot`.
- **What failed.** Withdrawing in the constructor made a boot read more of the index, which a test of its corruption noticed.
- **Cost.** The marks of 0.6.0 have no period, so they are withdrawn once. The node may then copy a file that is about to expire.
