# Bug 274: after a restore of the whole directory, nodes that were ahead got no action

- **Found by** a model that tested the operator's procedures.
- **Symptom.** The workstation died after the archive nodes, and before the gateways, had applied a new wired key. The
  restore reported no change, and nothing was saved.
- **Cause.** The backup's files were taken for what the nodes run.
- **Fix.** After a restore, every node restarts; since bug 321, also a gateway whose own files were fetched.
- **Test.** `ProvisionTest.NodesMayBeAheadOfABackupOfTheWholeDirectoryAndOfTheGateways`, which failed without the fix.
- **Cost.** A backup of the whole directory no longer avoids those restarts.
