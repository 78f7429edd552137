# Bug 356: a move that only the backup had left the node on its old host

- **Found by** a model that tested the fix of bug 287.
- **Symptom.** The workstation was lost between the backup and the loop. The restore accepted the new radio address and refused the old one,
  and the camera then ran on both hosts.
- **Cause.** Radio addresses came from the newest registry, which was the backup.
- **Fix.** They come from the newest copy of a gateway, so a second run names the old host.
- **Test.** `ProvisionTest.NamesTheOldHostOfARadioNodeWhoseMoveOnlyTheBackupHas`, which failed without the fix.
- **Open.** A `--remove` that only the backup has gets no `remove` action. No fix was tried.
  `ProvisionTest.GivesNoActionForARemovalThatOnlyTheBackupHas` is the expected failure.
