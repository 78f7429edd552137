# Bug 183: stopping a camera node with a slow disk lost footage

- **Found by** a model that tested the core. A regression from the fixes of bugs 26 and 132.
- **Symptom.** With syncs of 1 s and an outage of 50 s, the node had not ended 90 s after SIGTERM, and 16 s of footage were lost
  without a report.
- **Cause.** Each write waited for the two syncs of the one before, so up to 16 MiB were only in the process's memory.
- **Fix.** Writing and syncing are separate steps, and a sync starts only when no write waits. A block stays in memory until its
  sync, so a failed one still leads to a rewrite. A stop writes everything, and then syncs the newest 16 files. That replaces the
  threshold of bug 159. The script's node now stops in 20 s and loses nothing.
- **Test.** `SpoolTest.DiskWithSlowSyncsHasEachBlockSoonAndNeedsFewSyncsToStop`.
- **Limit.** While syncs cannot keep up, a power loss costs what the kernel has not written back.
