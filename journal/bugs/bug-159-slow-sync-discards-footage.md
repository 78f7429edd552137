# A disk with slow syncs made the spool discard footage

- **Found by** a model that tested the camera node's fixes. A regression from those of bugs 26 and 132.
- **Symptom.** With syncs of 0.5 s, an outage of 100 s at 8 Mbit/s lost 96 blocks. 0.5.0 lost none.
- **Cause.** Each block waited in memory for two syncs of its own, so the disk took fewer blocks than the camera captured.
- **Fix.** Once half of the memory is full and the last write has succeeded, a write that queues behind another is not synced.
- **Test.** `SpoolTest.DiskWithSlowSyncsDiscardsNoBlock`.
- **Cost.** On such a disk, a power loss costs the 16 MiB in memory and what the kernel has not written back. A failed writeback of
  an unsynced block shows only when the block is read.
