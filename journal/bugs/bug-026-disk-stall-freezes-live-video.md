# A disk stall during backfill froze live video

- **Found by** a model that tested the camera node.
- **Symptom.** With every tenth read delayed by 3 s, live video had gaps of up to 3.4 s.
- **Cause.** The spool read, wrote and removed files on the node's only thread.
- **Fix.** `DiskQueue` runs all of these in order on a second thread. Only the boot and the shutdown wait for the disk.
- **Test.** `SpoolTest.UsesTheDiskOnlyInBackgroundTasks`.
- **Cost.** One more thread, and up to 10 ms before each backfill block.
