# Bug 178: a backup's own files passed for an unreachable gateway's

- **Found by** a model that tested the fix of bug 144.
- **Symptom.** After a restore of the whole output directory, with one gateway lagging and one unreachable, two cameras
  swapped numbers and footage.
- **Cause.** Any `nodes/gateway-N/registry.toml` counted as that gateway's current copy.
- **Fix.** Beside a backup of the whole directory, only a copy that is newer than the backup counts. Such a backup with
  no newer copy at all equals a directory in ordinary use, so the procedure first deletes the files that would hide the
  restore.
- **Test.** `ProvisionTest.AGatewaysCopyInABackupOfTheWholeDirectoryIsNotItsCurrentOne`, which failed without the fix.
- **Cost.** None.
