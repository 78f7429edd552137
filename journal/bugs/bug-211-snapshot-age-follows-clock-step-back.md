# Bug 211: after a step back of the clocks, a late camera's snapshot was older than it said

- **Found by** a model that checked clients' records. A variant of bug 47.
- **Symptom.** After a step of -4 s, with a source 2.5 s late, pictures of 4.1 to 5.1 s had ages of 0.1 to 1.1 s.
- **Cause.** The camera follows a step only after 60 s, and the bound from the last live block applied only to earlier blocks.
- **What failed.** 0.7.0 applied that bound to the later blocks of the epoch too. A camera that had not been live in its epoch had only
  the time since the block's arrival, which omits its lateness.
- **Fix.** That of [bug 47](bug-047-snapshot-age-after-clock-step.md): the camera node's monotonic clock, whose bound needs no live block.
- **Tests.** `ArchiveReadTest.LatestSnapshotOfACameraThatWasNeverLiveIncludesItsDelayAfterAClockStep` and
  `LatestSnapshotAfterTheLastLiveBlockIsAgedByItsDistanceFromThatBlock`.
