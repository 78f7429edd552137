# Bug 256: an unconfirmed release was reported as an unknown hold

- **Found by** a model that tested the command line. A variant of bug 56.
- **Symptom.** With two archive nodes down, a repeated release got 404, and the hold was listed again later.
- **Cause.** One node's record of the release counted as final.
- **Fix.** The gateway writes the release again, and answers 404 only once a quorum has it, or else 503. So does a repeated addition.
- **Also.** A release whose response was lost exited with 2 after the failover. The command now lists the holds first, and takes a 404
  for a hold that it saw there as success.
- **Tests.** `ArchiveHolds.RepeatedReleaseIsUnavailableUntilAQuorumHasIt`, `CommandFailoverTest.ReleaseSucceedsIfItsResponseIsLost`.
- **Cost.** One more request for `hold release`.
