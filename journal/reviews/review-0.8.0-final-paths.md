# Review of the fixes of gateway choice, tunnels and stall notices

A model ran the real programs of 24783fd beside 0.7.0, with one network namespace per node, on a busy host. The console's client ran in Node.js, not in a browser.
Most comparisons are one run per version. The scripts of bugs 277, 308, 313, 323, 324, 332, 343, 344, 351, 353, 354 and 355 passed.

- **308, 332, 343, 344.** Kills and restarts of a gateway, pauses of 0.4 to 6 s, its isolation, and random pauses of half of all processes were as in 0.7.0, but for one freeze of 1.1 s after a kill.
  A cut of 2.5 or 6 s of one path froze `watch` for 1.1 s instead of 3 s. Cuts of the whole line were alike, but for one freeze of the console of 4.4 s instead of 3.2 s.
- **Regressions (bugs 363 and 368).** On a line that is slow as a whole, each needless change of gateway froze `watch` for 5 to 16 s, every 2 minutes, and the console for up to 12.5 s.
  0.7.0 mostly froze for 1.3 to 2.9 s. The fix of bug 277 caused both. A line with 25% to spare showed no difference.
- **323.** Both clients played a camera at an isolated gateway after 2.1 s, and kept it through a crash of the other gateway. Another camera's radio outages of 3 to 6 s ended within 0.4 s of 0.7.0's time.
  During those, the console's client also gave the cause `gateway_failover`, which 0.7.0 did not.
- **313, 324.** A cut, one-way, slow or long-packet-dropping link between gateways froze video for at most 0.3 s. With either gateway at 0.7.0, and some or all archive nodes, cuts got their tunnel,
  and a slow link stayed as bad as in 0.7.0. A gateway line of 3.5 or 5.5 Mbit/s froze video for up to 20 s or more in both versions. In one of three runs at 5.5 Mbit/s, `watch` got
  1 to 5% of the frames for 40 s, although `live.ts` at the other gateway got all; the cause was not examined.
- **351, 353.** A healthy system sent no stall notice at either gateway, with GOPs of 1 to 30 s, 1 to 25 frames per second, late subscribers and gateway restarts. Bug 353 has no journal file or test of its own.
- **354.** With two of five archive nodes down for everybody, no camera moved to the distant fourth gateway, also when that restarted, paused or had a slow line.
- **355.** Only its script was run.

## Changed tests

- `Partition.WithoutACommonArchiveNodeTheMinorityIsIsolatedAndStallsNameTheGateway` is as strict: both assertions moved to a viewer with one gateway, and the other viewer must now be live.
- The expected failure of bug 308 became a plain assertion of the same condition. That of bug 313 became `SlowGatewayLine.*`, which asserts the freeze itself and allows a tunnel that does no harm.
- `RenumberedGateways` counts a real heartbeat instead of an empty message, which now means a progress report. No assertion changed, nor did one in the console's tests.
- `BadPath.ViewerOnALineThatIsSlowAsAWholeBlamesNoGatewayForLong` is unchanged, and checks no freeze, so it misses bug 363.
