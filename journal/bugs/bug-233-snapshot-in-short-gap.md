# Bug 233: a snapshot inside a listed gap of 100 to 200 ms got status 200

- **Found by** a model that tested the fix of bug 148.
- **Symptom.** After the source omitted 4 or 5 frames, 14 of 14 requests for the middle of the gap got the previous GOP's picture.
  Gaps of 300 ms got 404.
- **Cause.** A block lasted until its successor by ID, however much later that was (`find_block_at`).
- **Fix.** It does so only across less than 100 ms, as in the timeline. All 14 then got 404.
- **Test.** `ArchiveReadTest.SnapshotInAShortGapBetweenConsecutiveBlocksHasNoFootage`, which failed without the fix.
- **Cost.** None.
