# A brief disk fault at the grant made a later boot delete its footage

- **Found by** a model that tested the camera node.
- **Symptom.** 10 of 10 s of an offline boot were deleted as "restored from a backup". The failed write was not logged.
- **Cause.** The epoch's file was retried only after a block had been written, and an outdated epoch discarded pending blocks.
- **Fix.** The spool's empty files are retried every second, and their failures are counted and logged. Nothing is discarded for an
  outdated epoch; see bug 20.
- **Test.** `SpoolTest.RetriesTheEpochWithoutAnyBlockToWrite`.
