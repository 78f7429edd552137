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

## A boot that has heard no gateway

- **Cause.** Two situations leave the same files. A right real-time clock runs through downtimes of 0 and 9 hours. Or the clock stops
  for 8 hours, the host records, and the clock is set during a downtime of 1 hour. The footage differs by 8 hours, and was not marked.
- **Fix.** The wall clock's agreement with both confirmed times now only chooses the estimate. Between two restarts of the host, a date
  is exact only if a gateway agrees with the wall clock.
- **Rejected on paper.** Trusting a clock that has visibly advanced during a downtime: one that was set to a wrong time has too.
- **Two more of the kind**, found by reading the code:
  - A wrong gateway confirmed its own date. It dated one boot, the monotonic clock carried that to the boot before, and there the two
    "independent" clocks agreed. The comparison now uses only the node's own clocks.
  - Pending blocks of a boot that the history lacks were not marked: beyond 256 boots, with a damaged file, or from 0.6.0.
- **Tests.** `ClockHistoryTest.StoppedWallClockThatIsSetAfterAnOfflineBootGivesAnEstimate`,
  `WrongGatewayDoesNotConfirmItsOwnDateAcrossARestartOfTheProcess`, `EveryBootOfAnOutageIsMarkedEvenIfTheHistoryOverflows` and
  `PendingBlockOfAnEarlierBootIsMarkedIfTheHistoryIsLost`.
- **Cost.** With a right real-time clock, a boot of the host that begins and ends within an outage has right dates that are marked.
