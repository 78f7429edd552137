# A block whose sync failed was never rewritten

- **Found by** a model that tested the camera node, on ext4 over a device that failed writes for 8 s.
- **Symptom.** 8.5 of 17.1 s were lost, although the disk had recovered before the reboot.
- **Cause.** A block left memory when its sync was queued, and a failure was only counted.
- **Fix.** The spool's thread syncs each file itself, and the block stays in memory until that has succeeded. Otherwise it is written
  to a new file. The file system's own queue of syncs, which could also overflow, is gone.
- **Test.** `SpoolTest.RewritesABlockAndTheEpochAfterAFailedSync`. The simulated disk always reported sync errors at once, so only the
  tester's script showed the loss of a block.
