# Bug 339: `check` rejected a pending block that was sent live later, under a provisional epoch

- **Found by** a model that simulated random reboots, restores and wired outages, in 4 of 599 runs.
- **Symptom.** `duplicate`, `out_of_order` and `unreported_missing`, although viewers and the archive each had the block once and in order.
- **Cause.** A camera without a substream sends the current GOP's pending blocks once it has an epoch. If that is provisional, a later one archives them under another number.
  `check` took a number for the live one only if it was recorded within 500 ms of the block's close.
- **Fix.** A number is also a live one if it was recorded no later than another live number of its epoch. A block that is archived under both numbers remains a duplicate.
- **Test.** `CheckerTest.PendingBlockMayBeSentLiveLaterWhileItsEpochIsProvisional`. The four runs pass, and 1,400 more have no such violation.
- **Cost.** None; the product is unchanged.
