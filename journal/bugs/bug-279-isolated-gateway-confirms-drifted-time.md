# Bug 279: a gateway confirmed a time that had drifted for hours

- **Found by** a model that tested the dates. A variant of bug 23.
- **Symptom.** After 12 h without its wired network, at 40 ppm, 45 of 45 blocks were archived 1.73 s off, unmarked.
- **Cause.** As in bug 275, a confirmation never expired.
- **Fix.** For cameras it expires after 42 minutes without a majority, which is 0.5 s at 200 ppm. It returns only once the gateway has
  followed a majority. Cameras treat the time in between as an outage, and correct their spools.
- **Test.** `MajorityClockTest.IsNotCurrentAfterALongHoldoverUntilItHasFollowedTheMajority`.
- **Cost.** In an outage of the archive of over 42 minutes, a camera that starts keeps its footage pending, and a restart of its host can
  leave estimates.
