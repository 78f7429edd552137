# Bug 224: the campaign ended before pending blocks were due

- **Found by** the campaign, on seeds 783, 1023, 1413, 4053, 4773, 6123 and 6543.
- **Symptom.** `never_saved`, with one archive node down for good. The blocks were safe in the spool.
- **Cause.** After another node has rebooted, the archive cannot say whether it has a rebooted camera's pending blocks,
  so they wait for the documented 120 s. The scenario drained for 60 s.
- **Fix.** The test was wrong. Such scenarios keep their events and drain 120 s longer, and must still save everything.
- **Rejected.** A shorter timeout, which would archive the blocks of a restored disk twice more often.
- **Test.** `Regressions/Campaign.KeepsThePromises/783`.
- **Cost.** About one seed in twelve simulates 120 s more.
