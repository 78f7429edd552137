# Bug 68: a reload replaces a needed restart

- **Found by** a model that tested provisioning and operations.
- **Symptom.** After a restore, `--new-keys` and a second run, the gateways refused their reload: the stolen token
  worked and all cameras were dark.
- **Cause.** A node without files in `nodes/` counted as new, with no revocation, and the merge ranked `reload` above
  `install`, although only `install` restarts.
- **Fix.** A registered node whose files are lost gets `restart`, as a revocation. `install` includes `reload`, and a
  run reports the merged action. `--new-keys` deletes the TLS keys before it saves the registry, so an interrupted run
  cannot keep them.
- **Test.** `ProvisionTest.AReloadNeverReplacesAnActionThatRestarts`, `NewKeysAfterARestoreAreARevocationOfEverySecret`
  and `AnInterruptedRunWithNewKeysStillReplacesTheCertificates`.
- **Cost.** None.
