# Bug 218: a camera disk that was put back archived its pending blocks after newer footage

- **Found by** the campaign, on seed 3233, which 0.6.0 fails too.
- **Symptom.** A disk with pending blocks was wiped, the camera recorded, and the old content was restored. `check` reported
  `out_of_order`, since the old blocks got the newest epoch.
- **Cause.** The archive lookup found an epoch only if the same blocks, or their successors, had been archived under it.
- **Fix.** If it finds later footage of an unrelated boot instead, the blocks get the unused epoch just below it. A new disk's blocks
  never do, since they are the newest whatever their dates.
- **Test.** `RadioPathTest.PendingBlocksOfADiskThatIsPutBackAreArchivedBeforeTheFootageOfItsReplacement`.
