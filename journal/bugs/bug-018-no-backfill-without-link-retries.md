# `link_retry_limit = 0` turned off backfill

- **Found by** a model that compared the documents with the brief.
- **Symptom.** With that setting, no block was spooled, so an outage's footage was never archived.
- **Cause.** Promise 4's "no retransmission" was applied to the archive's copy too.
- **Fix.** The switch is gone. Promise 4 counts only blocks that decode live, which backfill cannot help. A backfill block keeps the
  pacing window that its redundancy assumes.
- **Test.** `Backfill.SavesAnOutageWithoutLinkRetries`. The tests of promise 4 are unchanged.
