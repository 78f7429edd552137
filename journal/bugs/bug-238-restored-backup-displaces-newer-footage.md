# Bug 238: under a quota, a restored backup displaced newer footage

- **Found by** a model that tested the fixes of bugs 172 and 209. A regression from the two together.
- **Symptom.** A backup was restored beside newer files. Of the newest 72 s, 52 s stayed, beside 20 s of the backup. 0.6.0 kept 4 s of
  the backup, which is its one segment.
- **Cause.** The jump of the storage clock makes the backup's files seem young, so the quota protected them as late backfill.
- **Fix.** Only a file that was created after the last jump can be protected. 4 s of the backup stay now.
- **Test.** `ArchiveRestoredBackup.DoesNotDisplaceNewerFootageFromAQuota`, on the same disk and on a replacement.
- **Script.** It first required all but 8 s of the newest footage, which the files' size of 4 s alone can miss: 69 of 77 s stayed with
  the fix. It now measures the backup's footage that stays.
- **Cost.** Late backfill from before a restore is deleted by its capture time.
