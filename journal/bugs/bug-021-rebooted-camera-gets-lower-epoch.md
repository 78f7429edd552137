# A rebooted camera could get too low an epoch

- **Found by** the fault campaign, and reproduced by a model that checked clients' records.
- **Symptom.** A camera with a new disk booted beside a restarted gateway whose clock was 10 minutes slow, with no other wired node
  up. It was listed as live, `watch` got no frame in 20 s, and the export went back by 26.5 s.
- **Cause.** A gateway kept epochs only in memory, so its wall clock was all that it had.
- **Fix.** Gateways store the highest epoch of any camera in their shared records, and grant above it after a restart. The stored
  value leads the gateway's time, or the value at its start (bug 160), by at most two hours, so that one camera cannot exhaust the epochs of all.
- **Tests.** `PersistentStateTest.HighestEpochSurvivesARestart` and
  `RadioPathTest.NewDiskGetsAnEpochAboveTheFloorOfAGatewayWhoseClockWentBack`.
- **Cost.** `records.json` is rewritten up to twice a second while cameras boot.

## A gateway without records

The first fix left one case: the gateway has also lost its data directory, or was down when the last epoch was granted. Three
other sources now cover it.

- **The archive, later.** Blocks stay pending in the spool until a gateway with a majority or the archive has accepted the epoch, so
  they are archived under the right one, also after a further reboot. That gateway's first such feedback carries the higher grant.
- **The viewer.** Only a viewer that has seen the last epoch discards a lower one, and it states that epoch when it subscribes. A
  gateway without a confirmed time grants above it. The first attempt rejected this, since any viewer could raise the epoch. It is
  now bounded by 2^31, which leaves as many epochs again, and no footage depends on the value.
- **The camera node's wall clock**, with a new disk or an unconfirmed gateway, if it leads the gateway's by at most 30 days.
- **Tests.** `LowEpochTest`, `EpochFloor.LoneGatewayLearnsTheEpochThatAViewerHasSeenUnlessItIsImplausible`,
  `RadioPathTest.NewDiskTakesItsEpochFromItsWallClockIfANewGatewaysClockIsBehind` and
  `BlocksOfADiskThatIsRestoredToATimeOfProvisionalDatesAreArchivedOnce`.
- **On the programs**, with the gateway's records deleted and the camera node's clock as slow: 0.6.0 gave no live frame in 20 s and an
  export that went back by 26.5 s. Now there are 259 frames, and the export is in order.
- **Cost.** A block can be live under one number and archived under a higher one. `check` accepts that only for a block that was
  recorded as provisional and is not durable under the first number, and checks the order of both numberings.
