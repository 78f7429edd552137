# Bug 395: a restored spool numbers a pending block twice

Found when a change of timing made campaign seed 1801373 fail. **Fixed for a camera that has video; two cases remain open.**

- **Symptom.** A camera node got its epoch, and numbered a pending block for backfill 30 ms before its disk was rolled back to a time without an epoch. The next boot
  numbered the block again, and `check` reported a duplicate. No gateway had decoded the first copy, and the archive had one.
- **Cause.** Only the archive can tell a restored disk of a grant, and it knows an epoch only from a saved block. Once it has any, the lookup gives the pending blocks the same numbers again.
  Backfill could start before that. On a chain of three hops, rollbacks within 150 ms failed: 3 of 61, at steps of 50 ms.
- **Fix.** A boot's backfill waits until a block of its epoch is saved, or for 3 s at a gateway that can save. None of 81 rollbacks then failed.
  `Reboots.OnADiskThatIsRestoredJustAfterTheGrantNumberEachPendingBlockOnce` failed without it.
- **Open: no live video.** If the source is silent, the wait times out, and the first backfilled block has the old window: 39 of 46 rollbacks in the next 4 s failed. Waiting longer would keep the
  footage of a destroyed camera out of the archive. `Reboots.OnSuchADiskNumberAPendingBlockTwiceIfTheSourceIsSilent` is the expected failure.
- **Open: a gateway that is cut off at that moment** stores the epoch's first live block after the next boot has looked it up through another gateway. That one block is then archived before
  older footage: 3 of 23 rollbacks with a cut of 2.5 s. It has no test.
- **What would close both** is a record of each grant at an archive quorum, which needs a new message and a new kind of archive record.
