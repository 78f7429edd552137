# Bug 128: a full disk deleted all of a small archive

**Found by** a model that tested the archive. With default settings on 80 MiB disks, every chunk file was deleted.

**Cause.** Deletion counted in configured segments of 4 GiB, and a real segment could be most of the disk.

**Fix.** A segment is sealed at a fortieth of the stored footage, at least 1 MiB, so four are a tenth. A full disk frees
what the real segments and the pending commit need. The limits on a commit and on the backlog shrink with the free
space.

**Tests.** `ArchiveSmallDisk.DeletesATenthAtMostAndKeepsRecordingWithTheDefaultSegmentSize`.

**What failed.** Limiting commits only until compaction had caught up: the gateway's backlog then came as one large
commit, and the disk fell to 72% full.

**Cost.** A new archive starts with smaller files.
