# Bug 338: a restore failed if the installation had no settings

- **Found by** a model that fixed bug 287.
- **Symptom.** With an empty `settings.toml`, `provision` stopped with `last-settings.toml: cannot read file`.
- **Cause.** The recorded settings were written only if they differed from that file, and a missing file read as empty.
- **Fix.** They are always written.
- **Test.** `ProvisionTest.RestoresAnInstallationWithEmptySettings`, which failed without the fix.
