# Bug 141: a small full disk stopped the recording

**Found by** a model that reviewed the archive's fixes. With default settings on 40 MiB disks, three nodes committed 9, 0
and 0 of about 280 blocks in 35 s. 0.5.0 also stops there.

**Cause.** Deletion stops a tenth below the peak size, and two things took that tenth. The index's write-ahead log grew to
3.4 MiB. And the peak included the output of a compaction that the disk had no room for, so a segment above a tenth of the
archive put the limit beyond the disk's capacity. Only a simulation showed the second cause.

**Fix.** The log is checkpointed at 100 pages instead of 1,000, and the peak excludes the unfinished file.

**Tests.** `ArchiveSmallDisk.KeepsRecordingBesideTheWriteAheadLogOfTheIndex` and
`KeepsRecordingAfterALargeSegmentHadNoRoomForItsCompaction`.

**Cost.** More checkpoints of the index; not measured.
