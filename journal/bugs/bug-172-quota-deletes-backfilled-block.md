# Bug 172: a quota deleted a backfilled block soon after it was saved

- **Found by** the campaign, on seed 810395, one of 4,000. A regression from the fix of bug 2.
- **Symptom.** `check` reported `saved_lost` for a block that was captured at 12.4 s, saved at 25.9 s and absent at 30 s.
- **Cause.** Bug 2's fix let a file with earlier capture times go before the oldest file by age, since an outage of the node
  distorts ages. A file of late backfill has earlier capture times too.
- **Decision.** The product was wrong. Retention counts from a block's first arrival (A20, A21), and the camera deletes its copy once
  the block is saved. A `check` by capture time could not be as strict: files that mix backfill with live footage displace newer
  footage, so it would have to excuse both orders.
- **Fix.** A file is not deleted ahead of the oldest one while it is among the last half of the capacity to arrive, if its newest block
  arrived after the oldest file was written. No downtime distorts that comparison. It needs no new state, and holds across restarts.
- **What failed.** Without the limit of one half, seed 14 of `ArchiveCapacityCampaign` lost footage of 20 s before: a backlog of 30 s
  had arrived after it, on disks that hold 50 s.
- **Tests.** `ArchiveRetention.QuotaKeepsLateBackfillUntilHalfOfItHasArrivedSince`, and the seed in `Regressions/Campaign`.
- **Limit.** A node that copies its whole store onto a new disk orders all of it by capture time. The other two keep the backfill.
