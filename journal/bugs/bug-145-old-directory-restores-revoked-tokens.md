# Bug 145: an old backup of the output directory makes revoked tokens valid

- **Found by** a model that tested the fixes of bugs 71 and 119.
- **Symptom.** After a restore of the whole directory and a gateway's files, a revoked account and a replaced
  `operator.token` got 200, a newer account got 401, and a gateway had its revoked TLS key again.
- **Cause.** The gateway's copy replaced only `registry.toml`. Every other file that existed was kept.
- **Fix.** The copy has a hash of each token and TLS file. When it is the newest registry, files that contradict it are
  replaced, and other accounts move to `accounts.toml.old`. The backup's tokens that match are kept, so an old backup no
  longer costs every client its token. A backup that is newer than a gateway's files replaces that gateway's TLS key.
- **Test.** `ProvisionTest.AnOldBackupOfTheWholeDirectoryUndoesNoRevocation`,
  `AnOldBackupRestoresOnlyTheTokensThatAreStillCurrent` and `AGatewayThatIsOlderThanTheBackupRestoresNoRevokedTlsKey`.
- **Cost.** One more table in registry version 2, which is new in this release.
