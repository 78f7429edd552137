# Bug 322: after a restore of a backup from before the first loop, a moved node stayed on its old host

- **Found by** a model that tested the operator's procedures. A variant of bug 258.
- **Symptom.** Two nodes ran on two hosts each, without a warning.
- **Cause.** The backup's `pending/` had `install` for every node, which meant that it ran nowhere.
- **Fix.** If a gateway's files were fetched, a restored `install` becomes `restart`.
- **Test.** `ProvisionTest.ARestoredInstallMayHaveBeenAppliedIfAGatewayHasItsFiles`, which failed without the fix.
- **Cost.** If such a node was never installed and gets another address, the operator must delete the old one from its file.
