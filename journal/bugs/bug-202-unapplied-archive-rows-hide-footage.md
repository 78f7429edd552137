# Bug 202: archive rows that were added in separate runs and applied together hid footage

- **Found by** a model that tested the operator's tools. A variant of bug 120.
- **Symptom.** After three runs with one row each and one pass of the apply loop, 19 of 20 complete timelines lacked saved footage.
- **Cause.** The check compared with the previous run, not with what the nodes had confirmed.
- **Fix.** With hashed cameras and over three nodes, `provision` adds none while a wired node's restart is pending. That does not
  apply before any node's installation is confirmed.
- **Test.** `ProvisionTest.AddsAnArchiveNodeOnlyOnceTheLastOneIsAppliedOrBeforeTheInstallation`.
- **Second fix.** If every node had a restart pending, as after `--new-keys` or a restore, the installation counted as new. Now only
  a pending `install` of every node does. `ProvisionTest.TakesNoInstallationForNewBecauseEveryNodeMustRestart` failed without that.
