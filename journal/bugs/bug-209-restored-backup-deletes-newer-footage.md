# Bug 209: restoring a node's backup deleted what its replacement disk had recorded

- **Found by** a model that tested the archive.
- **Symptom.** The backup of a node that had run for 40 days was copied beside the files of its new disk. 0.0 of 8.0 s of saved
  footage remained, on one node and on three.
- **Cause.** The storage clock resumes from the highest file number, so it jumped by 40 days, and the new files seemed that old.
- **Fix.** An empty file marks the clock to within a minute. A marker that is further behind the newest file shows a jump, which is
  added to the times in the files up to that marker. Their index rows are rebuilt. The backup's own files in that range move too,
  and are only kept longer, so no file needs an identity, and a backup of 0.6.0 works.
- **Rejected on paper.** Starting a new disk's clock at the wall time: the restored files would then expire at once.
- **Test.** `ArchiveRestoredBackup`.
- **Cost.** One rename a minute. 0.6.0 ignores the markers. After a downgrade, or a restore of an older backup of the same disk, the
  earlier footage is kept longer by the time in between.
- **Limit.** The replacement disk must have recorded under this version.
