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
- **Open.** A boot that lasts less than about twice the difference between the two start delays. The kernel's boot ID would settle it,
  if the unit passed it in.
- **Also failed.** The writes first woke the node, which shifted the simulation, and a camera of `GatewayFailure/WiredSide` had not
  returned to its gateway by 19 s. They now wait for the next poll. That test also fails on 9 of 20 other
  seeds, since each camera draws its wait at random.
