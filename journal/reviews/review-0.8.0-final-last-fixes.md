# Review of the last fixes (283, 356, 363 to 366, 368), at a4add93

A model that did not write them tested them on the real programs, and compared with ebc81a4 and 0.7.0.

- **283.** Five cameras with drifts of up to 45 ppm, and an outage of 6 or 12 h by a step of the clocks. On a clean route, at 40 and 60% loss, at 200 kbit/s, and with 200 or 450 ms
  each way, nothing was marked or off by over 1 s. The worst error was 0.95 s, on a clean route, which is within the tolerance. With 650 ms each way, errors of 0.97 s fell to 0.04 and 0.65 s,
  and three cameras marked the outage's end, although its dates were within 1 s. With 1,150 ms all five did. The start of the outage was never marked.
- **356.** Both scripts pass. In 60 random histories of additions, removals, partial applications, backups and restores, 51 restores succeeded and 9 were refused. None gave `remove` to a listed node, also
  after the node was added again. In a further, partial run, one removed camera kept running; its history fits the open case.
- **364, 366.** The scripts pass, 364 also with three gateways and five logouts.
- **363, 368.** The scripts pass with freezes of 1.8 and 2.3 s, and so do those of 277, 332, 343 and 344. `watch` leaves a dead path in 1 s, and the console's client in 2 to 3 s.
  **Bug 369:** if the good path loses 1 to 5% of its packets, `watch` can stay on a path of 300 kbit/s without a picture for 20 s to over a minute. ebc81a4 left it within 3.1 s; 0.7.0 stays too.
  The console's client stayed on such a path in 3 of 5 runs without loss, against 1 of 4 at ebc81a4, which is known issue 277.
- **365.** 1 of 40 new seeds has `slow_reroute`, and the longest freeze is 5.0 s.
- **Tests.** No assertion became weaker. The expected failures of 283 and 356 became assertions, and new ones cover what stays open. The C++ tests were only read.
  Each new test in `failover.test.ts` fails without its part of the fix. The web unit tests still pass if a standby's queue is never forgotten, if it also blocks leaving an expired
  connection, or if the console catches up after a slow path. No new test in either client checks that a standby becomes an alternative again.
- **`openConsole`** (read, not run). It only adds two waits. `history.state` is null after a navigation to a new hash until `readAddress` has run, so the second wait is right.
  Tests that use it no longer navigate before the site list has loaded.
