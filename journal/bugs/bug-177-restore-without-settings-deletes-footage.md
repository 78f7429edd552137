# Bug 177: a restore without `settings.toml` reset the retention

- **Found by** a model that ran the manual's procedures.
- **Symptom.** With `retention_days = 90`, the documented restore took the default of 30, and the archive nodes deleted
  all 40-day-old footage.
- **Cause.** Nothing recorded the settings, and a missing file meant the defaults.
- **Fix.** The registry and the gateways' copies hold the last run's settings. `provision` refuses a run without a
  settings file if the last had one, and after a restore also a lower retention or quota or another `data_directory`. It
  writes the recorded settings out. With an earlier release's registry it compares with an archive node's files, and
  refuses a restore that has neither those nor a settings file.
- **Test.** `ProvisionTest.RefusesToReplaceLostSettingsByTheDefaults` and
  `RefusesOutdatedSettingsThatWouldLoseFootageAfterARestore`, which failed without the fix.
- **Cost.** Every edit of the settings reloads the gateways. Going back to the defaults needs an empty file. The
  registry's version stays 2.
