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
- **Still open.** If that gateway has also lost its data directory, or was down when the last epoch was granted, no node that takes
  part knows the epoch: `RadioPathTest.NewDiskGetsTooLowAnEpochFromANewGatewayWhoseClockIsBehind`. Taking the epoch from a viewer's
  position was rejected, because any viewer could then raise it. Renumbering the spooled blocks at the next grant would repair the
  archive's order, but not live video; it was not tried.
