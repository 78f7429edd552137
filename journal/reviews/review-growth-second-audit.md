# Second audit: the archive's index thread, incident holds and managed nodes

A model that wrote none of the code ran d9dcd800 to e02c5774, and read the changes from 36ed5af. The host had 2 to 7 times more runnable
processes than cores, so no time below is a benchmark.

## Findings

| finding | evidence | state |
| --- | --- | --- |
| **Retiring a disk on each node in turn lost saved footage.** Only a warning asked the operator to wait for the refill. | Three nodes on links of 1 Mbit/s, retired 2 s apart: 10 of one camera's 34 s were gone, and all nodes were reconciled. | Fixed by 13493522 |
| **`--new-camera-key` no longer revoked a key.** The gateways sent the new one under the management key, which is in the same stolen file. | The host with the old files was live again after 25 s, and after 65 s with `--new-mesh-key`. | Fixed by bae62a61. It now stays out for the 80 s measured. |
| **The replacement of a late RTSP session can drop a GOP or repeat video.** That logic is the same in 0.8.0. | [Bug 430](../bugs/bug-430-rtsp-handover.md) | **Open** |
| `apply` restarts gateways one after another without waiting for them, as the former shell loop did. | Both were down within 0.1 s. | Open, as 431 |
| A host that is short of CPU time makes a gateway report a slow wired link, and move viewers or cameras. | Log lines in two runs on loopback | Open, as 432 |
| An archive node expires incident records by its own wall clock, and gets them back only at a reconnection. | By reading. Gateways use a confirmed clock, and keep theirs. | Open, as 433 |

`provision` and `apply` now ask a gateway before a node loses a disk. Every other node must be up and reconciled, and report the disks of its file, so that a
report from before its restart does not count. Keeping the disk readable until the node has drained it would be safe without a gateway, but needs a new
state in `DiskSet`. A camera with a new key needs SSH, as in 0.8.0, since no key that it has is still secret.

`--new-mesh-key` without `--remove` still lets a missing relay rejoin. The changelog says so.

## Runs

| check | size | result |
| --- | --- | --- |
| Real programs in network namespaces: six cameras, and three archive nodes with three disks each | 9 runs, 480 faults | No loss and no wrong answer in 4,716 exports and time-lapses |
| `tools/audit`, every profile, seeds 431001 to 431006 | 20 runs, 8 with two viewer gateways | 16 without a finding. The other four are below. |
| The same faults in `simulate` (d9dcd800), seeds from 432100 | 64 runs, half with viewer gateways | No violation. The longest freeze was 3.7 s. |
| Upgrade of a recording 0.8.0, once with `apply --ssh-only` and local stand-ins for ssh and rsync | 3 runs | Equal exports, time-lapses, holds, releases, groups, pins, logins and logouts. A cut-off camera's spool was saved. The commands of 0.8.0 work. |

The archive's faults were kills of one or all nodes, pauses, deleted indexes and a killed gateway. One node also had its SSD erased, and its disks emptied,
filled or rolled back. Five runs had a quota that expired footage, a hold, and an incident whose cameras changed. In four, a preloaded library delayed the
index, the holds and one disk by up to 3 s. Two ran the archive under ThreadSanitizer, which reported nothing.

Each export during the faults equaled the same export afterward. In the six runs with unique pictures, time-lapses had only their camera's keyframes, at
the requested step. The damaged node alone then returned the same bytes in seven runs. In the other two its disk still hung, and the export was cut off with an error.

The audit's own video source stalled in all four runs with findings. Two show bug 430. One froze every camera for up to 6.5 s, while the source did not run for
3.5 s. One counted a frame that the source sent to a camera node after its kill. Main video was live for only 42% to 96% of the time in the runs with
faults. Side by side with 0.8.0 on one seed, it was 90% against 64% in `mesh`, and 96% for both in `storage`.

These suspicions were wrong: a timeline that mixes two states of the log and the index; a hold that is acknowledged before its write; and an incident
whose start, and so its hold, moves with a gateway's wrong clock.

## Changed tests

| test | verdict |
| --- | --- |
| `Installation.apply_action`, which omits `fleet.bin` | **Weaker.** `test_replacing_a_camera_key_shuts_out_the_old_one…` and `test_a_new_mesh_key_shuts_out_a_relay_that_is_still_listed` run gateways that `provision` never produces. That hid the second finding, which now has two tests. The second test's name is untrue of a real installation. |
| `CpuDelayTest.ALateWakeUpIsNoLoad` | **Was weaker:** it checked the price without any CPU delay. It now has one again, at 19 ms instead of 11. |
| `CpuDelayTest.SumsTheRelaysWaits…` | As strict, with wake-ups every 32 ms instead of 20. The shorter wait is now free by design. |
| `CameraAllocationTest.NoCameraIsSparedAWaitForTheCpu` | **Weaker:** the camera sheds only once its own blocks have waited too. A new test asserts the opposite for the former input. |
| `EndedSessionStoreTest.KeepsTheLatestSessionsBeyondItsLimit` | **Deleted with the limit.** Only expiry bounds an archive node's logouts. The other cases have counterparts in `table_store_test.cpp`. |
| `ResendTest`'s two tests of the budget | **Deleted with the budget.** No unit test bounds the needless resends. |
| `ChannelSchedulerTest.ALossyLinkMaySendMoreWithoutAnAck` | A stronger stimulus, 0.2 instead of 0.5, of a parameter with a new meaning |
| `fleet_test.py`'s release | **Skipped under sanitizers** |
| `WakeupPolicyTest`, from `WakeupThrottleTest` | New values, and a tolerance of 1 ms in 4 instead of 0.5 in 8 |
| The failover vectors, `failover.test.ts` and `gateway_selector_test.cpp` | A new mechanism, with stricter times. The fake gateways now report a slow path themselves, so no unit test has a path that only withholds video. |
| `SchedulerTest`'s bids | The former order is asserted only in a standing queue, and a new test covers the rest. |
| `RateAllocatorTest.FillsTheMesh…`, and bugs 277, 363 and 380 | **Stricter** |
| The others | Renamed interfaces and added cases |

## Changes up to 55476276

Another model that wrote none of the code read these changes from 36ed5af. It built nothing, and ran only `test_apply_loop.py`, whose 10 tests passed.

| change | verdict |
| --- | --- |
| `NarrowUplinks.SuddenShortage…` (d9dcd800) | **Weaker.** The bound of 0.85 moved from `live_ratio_p1` to `viewable_ratio`. One of 24 cameras without any picture now passes. The test is newer than 0.8.0. Bound the worst camera again. |
| Restarting and broken nodes count as down for reachability | **Weaker, with management events only.** The product chooses these restarts, so a wave that cuts off a camera excuses its own freeze in `slow_reroute` and the longest freeze. The ratios still count it, and `WavePlannerTest` checks the order. |
| A camera's `restart` counts as downtime | As strict as `kill`. For `corrupt`, it excuses only early frames of a block that was never closed, within `kDeliveryLimit` of the restart. Captured blocks are still compared. It also excuses the date of a block that is still waiting for its epoch. No check bounds the number of restarts. Only `SimulatedFleet` writes this fault. |
| `test_keeps_an_action_that_changes_during_its_application`, for the reproduction of a revocation during the shell loop | **Weaker than that script.** It has the same race, but asserts only that `gateway-0` is pending, which also holds if `apply` does nothing. It expects no 401, and covers only `--ssh-only`. In a separate run, the next `apply` copied the files and cleared the action. |
| The rest of `test_apply_loop.py` | As strict. The move now happens inside the hook, since `apply` provisions first. |
| `failover.test.ts`, the vectors and three `RenumberedGateways` tests | Stricter times, and bug 277 is now asserted. **Less coverage:** no case has a path that only withholds video, or a queue that delays heartbeats. |
| `BackfillPausesInAShortage…`, `RouterTest`'s uplink surcharge and its beacon field | As strict. The removed assertions read fields that no longer exist. |
| `UplinkSharing` | As strict, with a set of cameras instead of a surcharge |
| `FloodOfOneCameraLeavesRoomForTheOthers` | As strict, for a new rule: a camera's first alarm passes the total limit. Both limits are still asserted. |
| `SlowLine`, and `BacklogOfAWiredOutage…` | **Stricter:** five rates and four seeds |
| The rest of the analysis, the model and the simulator | As strict. The radio and wired models are unchanged, the reported capacity limit has the same inputs, and the campaign gains a scenario. |
| `scenarios/` | No existing scenario changed. `smoke_days` and `fleet_update` equal their specifications, as do all targets. `targets.json` has the `smoke_days` line twice. |

The verdicts of the previous section on `tests/mesh` and `tests/allocation` stand.

**b8ca020b can miss a slow uplink** (by reading, not reproduced). It weights peers by the bytes that they acknowledged, so a starved peer loses its weight. Take a
fairly shared link of 10 Mbit/s, and peers that need 10, 2, 2 and 2. Only the first queues, and it gets 40% of the bytes, so the delay counts as 0. The archive's
queue delay then remains the only signal, and its connections carry little behind viewer gateways. Weighting by offered bytes would find this case. The commit
adds no test of a slow uplink with unequal peers.

## Not covered

The test suite, the reproduction scripts, the package, and the console were not run. Footage disks were tmpfs, and no run lost power. The archives held minutes of
footage, so few kills fell inside a refill or a compaction, and none inside the index's upgrade. No real run partitioned the wired nodes during an incident.
