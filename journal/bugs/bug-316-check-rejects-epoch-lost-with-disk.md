# Bug 316: `check` rejected a correct run in which a restored disk loses an unused epoch

- **Found by** the fault campaign, in seed 1801373.
- **Symptom.** One `out_of_order`, after a camera node restarted several times and its disk was restored.
- **Cause.** The camera got an epoch and numbered one block, which reached no viewer and no archive node. 15 ms later its disk was restored to before that grant. The next boot found
  nothing of that epoch in the archive, and archived the earlier pending blocks under a higher one. Viewers and the archive had everything in order.
- **Fix.** That of [bug 307](bug-307-check-rejects-provisional-epoch-before-reboot.md), which has the same cause in `check`.
- **Test.** `LateEpochs/Campaign.KeepsThePromises/1801373`.
