# Bug 148: a snapshot at the edge of a gap came from the adjacent GOP

**Found by** a model that reviewed the fix of bug 44. In a recorded overload, 2 of 197 snapshots were of the GOP that
began 70 and 90 ms after `at`. A moment 50 ms after the footage's end also got a picture.

**Cause.** The handler took any block within 100 ms of `at`, also where the block of that moment was absent.

**Fix.** A block must contain `at`, or last until a successor that exists. A moment up to 1 ms before the footage still
counts, since clients round.

**Tests.** `ArchiveReadTest.SnapshotAtTheEdgeOfAGapIsNotOfTheAdjacentGop`.
