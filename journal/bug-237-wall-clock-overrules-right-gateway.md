# Bug 237: a camera host's wrong wall clock overruled a gateway that was right

- **Found by** a model that tested the fix of bug 24, of which it is a regression.
- **Symptom.** A host resumed its saved time after a power loss, recorded beside a lone gateway, and had its clock set before the next
  boot. 25 of 72 blocks were 10 s off, unmarked, and 26 of 53 with a new disk. 0.6.0 dated them right.
- **Cause.** A wall clock counted as verified if it was right in the last boot, or agreed with the confirmed times before and after.
  One that has stopped and been set does both.
- **Fix.** The first proves nothing, and the second does not if a gateway has stated a later time in between. The date is then an
  estimate, and the gateway's if that is possible. The script shows no misdated block now.
- **Tests.** `ClockHistoryTest.StoppedWallClockThatIsSetBeforeTheNextBootDoesNotOverruleAGateway` and
  `WallClockThatIsRightOnlyInTheLastBootGivesAnEstimate`.
- **Cost.** Across a restart of the host, a lone gateway that is ahead by less than the downtime overrules a right real-time clock.
  Without an earlier confirmed boot, right dates that only the wall clock gives are marked. Both are estimates.
- **Limit.** If that boot has heard no gateway, the files are those of a host with a right real-time clock, so nothing is marked.
  `ClockHistoryTest.StoppedWallClockThatIsSetAfterAnOfflineBootIsNotDetected` expects that failure.
