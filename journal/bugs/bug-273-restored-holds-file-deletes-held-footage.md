# Bug 273: a restore beside newer files lost holds

- **Found by** a model that tested the operator's procedures. A variant of bug 209.
- **Symptom.** On a sole node, or on three that were restored together, the hold from after the backup vanished, and its footage expired.
  With `cp --no-clobber`, the backup's hold vanished.
- **Cause.** `holds` has one fixed name, so a restore keeps only one version.
- **Fix.** Each save also writes a copy that is named by its checksum, and removes the older copies. A boot merges all of them, which is
  safe in any order, since releases are final. `holds` stays, because after a downgrade its absence would delete held footage.
- **Test.** `ArchiveHolds.RestoreBesideNewerFilesKeepsTheHoldsAndReleasesOfBoth`.
- **Cost.** A change of the holds takes two synced writes.
- **Limit.** A backup from 0.7.0 or earlier has no copy, so its `holds` must overwrite the disk's, as `cp -a` and `rsync` do.
