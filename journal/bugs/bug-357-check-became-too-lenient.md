# Bug 357: the changes to `check` for bugs 307 and 315 accepted too much

- **Found by** a model that reviewed them.
- **Symptom.** An outage of 1 ms excused a wrong live date for 5 s more. A block that was read back out of order with an archive-only one passed if it had no `durable` event.
- **Cause.** Each outage restarted the 5 s, and the archive's order covered only blocks with that event.
- **Fix.** An outage adds only its own duration. A block that is saved or read back counts as archived too.
- **Tests.** `UncorrectedCameraTest.IsExcusedOnlyForTheDurationOfItsOutages`, `ArchiveOnlyBlockTest.MustPrecedeALaterBlockThatIsOnlyReadBack`.
