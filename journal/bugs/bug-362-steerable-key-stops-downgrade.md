# Bug 362: the key `site.steerable` stops a gateway and `provision` of 0.7.0

- **Found by** a model that tested the fix of bug 346, which caused it.
- **Symptom.** After the upgrade's `provision`, both exit with "site.steerable is an unknown key".
- **Cause.** Every release rejects unknown keys, and 0.7.0 cannot be changed.
- **Resolution.** The upgrade steps say which lines to delete before a downgrade. No code changed, and there is no test.
