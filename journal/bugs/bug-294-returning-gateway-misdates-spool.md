# Bug 294: a gateway that returned from a long isolation misdated the spools of cameras with right clocks

- **Found by** a model that tested the fixes of bugs 279 and 280, which combine to cause it.
- **Symptom.** After 12 h at 40 ppm, 29 of 41 blocks were 1.73 s off, unmarked. With two archive nodes back, and no NTP, 45 of 51 were.
- **Cause.** The gateway had its quorum at once, but followed a majority only after 2 s, and nothing less than a majority. Meanwhile it
  saved without a confirmed time, so cameras ended their outage with its drifted time.
- **Fix.** A gateway whose time is no longer current reports no quorum while it is outvoted. If it can save, most of the clocks that it
  reaches outvote it, as after its restart.
- **Rejected on paper.** Stepping at once: a gateway that has been paused is not current either, and reads stale votes.
- **Tests.** `ConfirmedTime.ReturningGatewayReportsNoQuorumUntilItHasFollowedTheMajority` and
  `MajorityClockTest.FollowsMostOfTheReachableClocksAfterALongHoldoverOnlyIfItSaves`.
- **Cost.** Backfill through such a gateway begins 2 s later.
