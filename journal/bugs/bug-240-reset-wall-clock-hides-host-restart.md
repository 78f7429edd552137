# Bug 240: a host's restart was taken for a restart of the process

- **Found by** a model that restarted a camera node and its gateways at random. A variant of bug 24.
- **Symptom.** A host whose wall clock starts at the same time in every boot lost power after 20 s, and started its node 3 s later in
  the next boot, which was offline. Its 12 blocks were 17 s off, unmarked.
- **Cause.** The clocks' offset is then the same in both boots, so only a start before the stored end of the last boot shows the
  restart. That end was first advanced after a minute.
- **Fix.** The intervals between writes double from 2 s. The script's blocks are marked now.
- **What failed.** Distrusting every restart within a minute of the last, early in a host's uptime: a real restart of the process then
  kept a wrong gateway's dates, and two tests of bugs 21 and 24 failed.
- **Tests.** `ResetWallClockTest`. `LiveVideoContinuesWhileTheDiskStalls` now holds several stalled tasks, with the same assertions.
- **Cost.** Five more small writes in a boot's first minute.
- **Also failed.** The writes first woke the node, which shifted the simulation, and a camera of `GatewayFailure/WiredSide` had not
  returned to its gateway by 19 s. They now wait for the next poll. That test also fails on 9 of 20 other
  seeds, since each camera draws its wait at random.

## The boot ID

- **Symptom.** That left a boot that lasts less than about twice the difference between the two start delays.
- **Fix.** The host counts as having kept running only if the kernel's boot ID also equals the stored one. The camera's unit no longer
  sets `ProcSubset=pid`. The ID has its own file, so 0.7.0 still reads `clocks`. It is written second, so a crash in between
  looks like a restart. The clocks' conditions stay, for a node that cannot read the ID, which logs that.
- **Test.** `ResetWallClockTest.BootIdShowsARestartAfterABootOfSeconds`.
- **Cost.** One small write per boot of the host. The first start after the upgrade counts as a restart of the host.
