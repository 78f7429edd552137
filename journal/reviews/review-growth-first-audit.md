# First audit of the new mesh control, wired path and store

A model that wrote none of the code ran 770cb93, and after the fixes 19a1097. It read the changes to tests from 5d6cdc4 (0.8.0) to
4ba9116. The host had 1.5 to 2.6 times more runnable processes than cores, so no time below is a benchmark.

## Promises checked

- A saved block survives a crash, a power loss of all nodes, and one empty, old or dead disk or SSD. A reconciled node has it.
- A forwarded copy counts only by its own node's ack, whatever happens to the node or viewer gateway that forwards it.
- Archive faults do not stop live video. A gap has its true cause, and "no footage" is true.
- Held footage stays until it is released. `restore` can be interrupted and repeated, and exits with 1 if it omits data.
- What 0.8.0 stored opens whole, by the changelog's steps.

## Runs

| check | 770cb93 | 19a1097 |
| --- | --- | --- |
| Real programs in network namespaces, six stamped H.264 cameras, every kind of client, 120 to 150 s a run | 4 runs, 170 faults | 3 runs, 68 faults |
| `tools/audit`, profiles `storage` and `mesh` | No finding in 30,397 blocks | Not run |
| `campaign`, new seeds | 199 of 200 passed | 60 of 60 |
| `simulate` with 1 to 5 archive nodes, 1 to 4 disks and 0 to 2 viewer gateways: power losses of all nodes, dead and old disks, bit rot, failed syncs, and killed, paused or slow forwarders | 404 runs, 5 with `slow_reroute` | 159 runs, 1 with it |
| Upgrade of a recording 0.8.0, move to footage disks, and restores that were killed five times | No loss | No loss |

The real runs made 4.4 million checks. None of 139,470 expected frames was lost without a fault of its camera, and no frame was altered,
repeated or out of order. Six runs had viewer gateways. In three, each archive node had three disks, and one node's disks were unmounted,
replaced or rolled back, or its SSD was erased or rolled back: 16 faults. That node alone then returned every frame. The simulations saved and read back all
135,218 blocks. The upgrade kept every frame with its ID and date, a hold, a release, a group, and the spool of a camera that was cut off.

## Findings

| finding | evidence | state |
| --- | --- | --- |
| **Held footage was deleted after the loss of the SSD.** The holds were only there, so the node indexed its healthy disks and expired them. | A sole node lost all of it. | Fixed by e75344f, and rechecked |
| **Archive faults stopped live video.** One node down, one with failing syncs and one on a slow link made the gateway limit its viewers. | Freezes of 8 to 16.5 s in 5 of 404 simulations. 0.8.0 had none on the one file that it can run. On the real programs, 10 s without a byte. | Fixed on 19a1097, where all five pass |
| `restore` of a copied data directory omitted the footage disks below it, and exited with 0. | 4 of 260 missing blocks restored | Fixed by 4ff93db, and rechecked |
| Cameras shed for 30 s on idle radios after rolling restarts. | Campaign seed 770040; none on 0.8.0 | Passes on 19a1097. The cause was not established. |
| Cameras of 0.8.0 have no route to a new gateway. | Both upgrades | The changelog now says so. **It does not say** that their spool of 1 GiB holds about 95 minutes at 1.5 Mbit/s, so a longer upgrade loses footage. |
| With viewer gateways, `watch` calls a radio gateway's failure `slow_connection`. | 3 runs on 770cb93; none of 117 reports in a run of 0.8.0 | **Open**, and not a known issue yet |
| For a GOP and 2 s after a gateway's restart, `correct_start_cause` turns a true `congestion` into `waiting_for_keyframe`, at other gateways too. | 36 notices in one run on 770cb93 | **Open** |
| A viewer gateway limited to 3 Mbit/s for 4 s, just after one radio gateway was killed and the other limited to 1 Mbit/s, shows no picture for 7 s. | 1 of 159 simulations on 19a1097 | **Open**. Each of the three faults is needed. |
| Promise 2 names no exception for a source whose age is unverified. `live.ts` and snapshots do not carry that mark. | By reading | **Open** |

Four single samples were not pursued: `live` true 0.3 s before the first picture, `live` false twice in overload while blocks arrived, and
one `gateway_failover` notice with only relay faults.

Two guesses were wrong. Archive faults without a slow link did not freeze viewers in 49 simulations, and the changed test of resends, below, is not weaker.

## Changed tests

| test | verdict |
| --- | --- |
| `Overload.IsNotCausedByResendsAfterAGatewayCrash`, from 6 seeds and 0.035 to 24 and 0.026 | **Stricter.** With bugs 303 and 350 planted in 770cb93, the means are 0.025 and 0.031, so only the new test fails. Without them they are 0.040 and 0.024, and on 0.8.0 0.017 and 0.019. The margin is thin. Bug 303 alone gives 0.027 and 0.023, and fails neither. |
| Bugs 152, 283 and 315, which assert a mark | Sound: each date that is off by over 1 s must be marked. The dates are still wrong. |
| Bugs 83 and 86 | **Weaker.** `expect_errors_marked` ignores errors up to 1 s. The limit was 60 ms, and `check` allows an age to be understated by 100 ms. |
| `LiveSenderTest.ASlowBlockIsOverdue…` | **Weaker:** 950 ms instead of 850, with a new mechanism |
| `RateAllocatorTest.FillsTheMeshAndKeepsItsQueueShort`, new since 0.8.0 | **Weakened** by 0727123, from one sample under 400 ms to a maximum of 1 s. Three stimuli in `camera_allocation_test.cpp` rose too. It needs a bound on the mean. |
| `failover.test.ts`, bug 278 | Stricter about the cause, but it now **passes without any stall event**. The timeout of 2.5 s is the new behavior. |
| `SlowUplink.AnArchiveOutageAndItsBacklogMoveNoCamera`, and bug 29's test | Each was weakened, and has been restored. |
| `ShortOutageTest`, new since 0.8.0 | Now asserts both directions, but no longer has a substream. |
| `never_saved` per route | Stricter: the cameras that it excuses are a subset of those before. |
| `plan_check_test.cpp` | As strict: exact values with the headers' airtime, and one copy per uplink |
| The restore tests | As strict. Each fault of the deleted tests has a case, and bugs 319 and 352 are assertions. |
| `released_format_test.cpp` | Every release's footage is still compared whole. The cases of a large and of a damaged index have no counterpart for the upgrade from version 4. |
| The `live.ts` tests | As strict. The former assertions now apply to `recording=true`, and the reset and bug 204 are asserted. |
| The mesh's tests | The scenario tests keep their limits, apart from those above. The deleted unit tests belong to `Pacer`, `RateController`, `BackfillRateLimit` and the former routing costs. |
| `scenarios/targets.json`, the campaign, the planted bugs | No target fell, and no case was removed. |

## Not covered

The test suite and the reproduction scripts were not run, and neither were the commits after 19a1097. Nor were logout and the console, node
management, disks that hang or fill on a real kernel, `fdatasync` (the real runs' footage disks were tmpfs), a change of placement with footage disks, or
the real programs on large maps or with link rates and sectors. A refill took seconds, so few kills fell inside one on the real programs.

## Next steps

Fix or list the open findings, and restore the four weaker tests. Add to the campaign a slow link of an archive node during other archive faults,
which found the freezes that 200 of its seeds did not. Repeat this audit on the round's final code.
