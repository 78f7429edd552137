# Bug 70: an old backup of the registry swaps two cameras

- **Found by** a model that tested provisioning and operations.
- **Symptom.** Two cameras added after the backup were numbered again in the list's order, and each served the other's
  footage. The same restore also brought revoked keys back.
- **Cause.** Nothing outside `registry.toml` recorded which registry the nodes run.
- **Fix.** The registry has a serial, and each gateway's directory holds a copy without the tokens and TLS keys.
  `provision` takes the newest, and refuses copies that contradict each other, or a directory in `nodes/` that the
  registry lacks. With only a backup and no gateway's files, it refuses unknown cameras and archive nodes.
- **Test.** `ProvisionTest.AnOldBackupChangesNoIdentityAndUndoesNoRevocation`,
  `RefusesAnOldBackupBesideNodesWithoutACopy` and `OpensTheRegistryOfRelease050`.
- **Cost.** Registry version 2, which 0.5.0 cannot read. An old backup of the whole directory is consistent in itself,
  so it is recognized only once a gateway's files are added, as the restore procedure says.
- **Rejected.** A refusal alone: it leaves an operator whose only backup is old with no way forward.
