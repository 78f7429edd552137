# Bug 172: a quota deletes a backfilled block soon after it is saved (open)

- **Found by** the campaign, on seed 810395, one of 4,000.
- **Symptom.** `check` reports `saved_lost` for a block that was captured at 12.4 s, saved at 25.9 s and absent at 30 s.
  0.5.0 passes this scenario.
- **Cause.** Since bug 2's fix a quota deletes the earliest footage first, while `check` expects the last half of the
  quota in order of arrival. 3.1 MB of newer footage had been saved under a quota of 2 MiB, so the deletion follows
  docs/archive.md.
- **Open.** Nothing was tried. Either `check` must count by capture time, which needs an independent check, or late
  footage must be kept for a while.
- **Test.** `CampaignScenario.CheckMissesABackfilledBlockThatTheQuotaDeletesFirst` is the expected failure.
