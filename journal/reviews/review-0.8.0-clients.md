# Review of the fixes of clients, partitions and provisioning

By a model that wrote none of it. Bugs 182, 250 to 255, 258, 259, 264 to 266, 268 and 270.

## Found

Bugs 286 and 295 were regressions. Bugs 287, 288 and 304, and the second fix of bug 202, were remainders. The reviewer fixed them all.

## Tried without a find

- **Gateway failures,** with two and three gateways, one live and one dead camera. The camera's gateway was killed twice and
  disconnected once. `watch` of this version, 0.7.0, 0.6.0 and 0.5.0 wrote no video for at most 0.3 s, as with three gateways of
  0.7.0. In a partition of three gateways, all four followed the camera within 1.3 s.
- **Restores** with a current site list, from registries of 0.6.0, 0.7.0 and this version, with 17-digit coordinates. None was
  refused. One of 0.5.0 was refused for its missing accounts.
- **Seeking.** 500 seeded playbacks of the console's player against a fake gateway, with random gaps, speeds, latencies and frame
  steps. All ended, with as many pictures as 0.7.0's. One took 1 s longer.
- The scripts of bugs 250 and 258 pass.

Bugs 251, 253, 266, 268 and 270, renumbered hosts and earlier consoles were not tried on the real programs.

## Undone fixes

The tests of bugs 251, 252, 253, 255, 259, 264 and 265, and `TcpNetworkTest.LeavesAPeersOldAddressWhenItChanges`, each failed
with its fix undone, and passed with it.

## Replaced tests

- **The expected failure of bug 182** was rightly removed: it gave the cursor no StreamStart, so no fix could pass it. The vector
  "a first block that its StreamStart dates before the subscription is priming" has the same times and asserts the exact events.
- **The script of bug 254** waited for an automatic click. The adapted copy waits 12 s after the offer, clicks the link with mouse
  events, and still requires the file. It passes.

The author of the fix of bug 258 checked the changed expectation of `ARevocationIsListedUntilEachNodeIsConfirmed`. It is as strict: the loop
applies both actions alike, and the revocation is still required.
