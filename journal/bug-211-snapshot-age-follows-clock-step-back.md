# Bug 211: after a step back of the clocks, a late camera's snapshot was older than it said

- **Found by** a model that checked clients' records. A variant of bug 47.
- **Symptom.** After a step of -4 s, with a source 2.5 s late, pictures of 4.1 to 5.1 s had ages of 0.1 to 1.1 s.
- **Cause.** The camera follows a step only after 60 s, and the bound from the last live block applied only to earlier blocks.
- **Fix.** It applies to the later blocks of that epoch too, by their distance from it. The time since the block's arrival, from
  bug 47, bounds the age as well.
- **Test.** `ArchiveReadTest.LatestSnapshotAfterTheLastLiveBlockIsAgedByItsDistanceFromThatBlock`.
- **Cost.** Once such a camera has followed the step, its age is overstated by it until a block is live again.
- **Limit.** A camera that has not been live in its epoch has only the second bound, which omits its lateness.
  `ArchiveReadTest.LatestSnapshotOfACameraThatWasNeverLiveOmitsItsDelayAfterAClockStep` expects that failure.
