# Bug 119: an old registry puts a revoked key back

- **Found by** a model that tested the operator's tools.
- **Symptom.** After a restore, every radio node got the stolen mesh key again.
- **Cause.** That of bug 70.
- **Fix.** That of bug 70: the gateways' newer copy replaces the backup. Without any gateway's files nothing can tell,
  so `provision` warns.
- **Test.** `ProvisionTest.AnOldBackupChangesNoIdentityAndUndoesNoRevocation`.
- **Cost.** See bug 70.
