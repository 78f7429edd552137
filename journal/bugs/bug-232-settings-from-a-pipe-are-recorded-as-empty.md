# Bug 232: settings from a pipe were recorded as empty

- **Found by** a model that tested the fix of bug 177.
- **Symptom.** After `--settings /dev/stdin` or `<(...)` with `retention_days = 90`, a run without settings was accepted, and wrote
  30 days. With a file it was refused.
- **Cause.** `record_settings` read the path a second time.
- **Fix.** It records the text that was parsed.
- **Test.** `ProvisionTest.RecordsTheSettingsThatItHasParsed`, which failed without the fix.
- **Cost.** None.
