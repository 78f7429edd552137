# Bug 264: a restore with an outdated `spool_quota_mib` discarded unsaved footage

- **Found by** a model that tested the operator's procedures.
- **Symptom.** About 9 of 30 s reached the archive.
- **Cause.** The check of bug 177 omitted that setting.
- **Fix.** It is compared too. For a registry without recorded settings, it is read from a camera's file if there is
  one.
- **Test.** A case of `ProvisionTest.RefusesOutdatedSettingsThatWouldLoseFootageAfterARestore`.
- **Cost.** None.
