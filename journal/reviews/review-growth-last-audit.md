# Last audit: holds, `apply`, correlated restarts and stalls

A model that wrote none of the code read the changes from 7203472f to 29542cb2, and ran the latter's programs, which have not changed since 1963bc10. It had 6 cores of a host
with up to 5 times more runnable processes than cores, so no time below is a benchmark.

**No saved block, hold or old footage was lost, and no frame was corrupt or shown as live when late.** One answer was wrong by 57 ms.

## Findings

| bug | finding | state |
| --- | --- | --- |
| [573](../bugs/bug-573-best-steps-back-after-a-slow-start.md) | `stream=best` stepped back by 57 ms at a return to the main stream. | Its cause is fixed. A date that is over 0.4 s early can still do that. |
| [570](../bugs/bug-570-lossy-camera-in-no-baseline.md) | Since 34f56fa2, a relay's change that stops a camera was confirmed if that camera already lost blocks. | Fixed |
| [571](../bugs/bug-571-crash-loses-held-frames.md) | A camera node's crash lost an unsaved block that was 4.06 s old, where the manual said about 3 s. | The manual is corrected. |
| [572](../bugs/bug-572-stalls-along-a-whole-route.md) | Steal time of 70% along a whole route froze a picture for 6.5 s. | Open |

## Promises

| promise | check | verdict |
| --- | --- | --- |
| 1. Bit-exact or reported missing | Every frame of WebSocket blocks, early frames, `live.ts`, `watch` and exports against the RTSP source; stall notices within 3 s | Held |
| 2. In order, once, within 2 s | Each stream's order across reconnections, and stated against true ages | Held. No age was understated by over 1.1 ms. For MPEG-TS, time in which the audit itself was stalled does not count. |
| `best` repeats no time | Capture order across both streams | 573 |
| 3. Saved blocks survive | Each complete read has every block that was saved before it, with one empty or old disk, and after a kill of all wired nodes | Held |
| Unsaved video is backfilled, and a restart by `apply` loses none | The final archive against all frames that the source sent | Held, but for 571 |
| 4. Decoding at 30% loss | The profile `coding` | All blocks decoded at 30.6%, in one run. |
| 5. Rerouting within 5 s | The longest freeze of a reachable camera | At most 4.4 s, but for 572 and the two cases under [Runs](#runs) |
| Dates within 1 s; snapshots' ages | Blocks, manifests and headers | Held; the largest error was 0.54 s. |
| A timeline has all saved footage, no other, and the estimated dates | Spans against the archive's blocks | Held |
| `export.zip` and `ridgeline export` are complete, with true hashes and gaps | Against the source and the saved blocks | Held |
| A confirmed hold stays listed, a release is final, and `request_id` adds one hold | All gateways add, list and release concurrently | Held |
| Held footage outlasts the retention | A retention of 15 s, with half of the cameras held | Held; about 200 other blocks expired in each run. |
| `apply` exits with 0 only if the nodes have their files, and reverts a rate that stops video | The port that each camera connects to, and the relays' stored files | Held |
| 0.8.0's footage opens | See the last run | Held |

## Runs

The profiles `restarts`, `stalls` and `retention`, the checks of holds and of a timeline's excess, and `audit_apply.py` are new. Each check of the record must also reject a falsified one.
The checks of `apply` itself were not falsified.

| run | seeds | verdict |
| --- | --- | --- |
| `storage`, with 2 viewer gateways, by the former audit | 570001 | No finding |
| `restarts`, `retention` and `stalls` | 570003 | None in the product. The new timeline check missed one falsification, and was corrected. |
| The same, `mesh` and `coding`, with 2 viewer gateways | 570004 | 571 in `restarts` |
| `overload`, with 2 viewer gateways | 570004 | 573 |
| `field`, with 2 viewer gateways | 570004 | A freeze of 5.1 s and 2 lost frames, both caused by the audit, whose process stalled for 2.3 s. The frozen camera had rebooted, and its source sent nothing until the freeze ended. The frames were sent to a node that had been killed. |
| `restarts`, with a `best` viewer of each camera | 570006 to 570009 | A step of 4 ms in one (573) |
| The same, with the fixes | 570006 to 570009 | No finding |
| `audit_apply.py`: 20 nodes on UDP with 20% loss per link; two settings, a crippling rate and a key rotation | 570002, 570005 | No finding in 20 minutes, with 298 faults, 130,879 blocks and 17,022 confirmed calls on holds |
| The same, with the fixes | 570010 | No finding, with 100 faults |
| The three new profiles in `simulate` | 571000 to 571011 each | 572; the other 35 pass. |
| `restarts` in `simulate`, with 2 viewer gateways | 571100 to 571139 | 38 pass. Two have `slow_reroute`, while the schedule has both viewer gateways down for over 6 s. |
| 5d6cdc4's programs record and add a hold, and are killed; the new ones start on their files | One run | Exports are equal byte for byte at both gateways, as are timelines and holds, also after one node is refilled and another stopped. |

## Changes of tests, the checker and the test bed

The fault campaign's draws, the scenarios and their targets are unchanged. These verdicts are from reading.

| change | verdict |
| --- | --- |
| `ViewerRecorder::advance_age` (a18ffb01) | **Narrower in `up`, and right.** It now judges the capture time that the client claimed, and no longer adds the recorder's own delay to the error. `late` still uses the line's time, and no check excuses anything by the stated age. In `simulate` both times are equal. The audit measures ages without the recorder. |
| `read_back_start_us` (dbbdc894) | **Stricter.** It is never before the drain's end, so fewer blocks are excused. `saved_ratio` and the backfill check still use the drain's end. Archive nodes get up to 30 s more to repair before the read-back. |
| `Overload.ByWatchedCameras…` (07e376a1) | As strict. Both assertions remain at the new bitrate, and a second test keeps the freeze limit on the former workload. Only the precondition that this workload sheds is gone. |
| `ShortOutageTest` (a2569cf8) | **Stricter** about a missing request: 40 cases for 3, judged by real players. It permits more requests, by design. Its largest margin was the product's own constant, so raising that could not fail; it is now a literal, and passes. |
| `RoutingTableTest` (dd33aea8) | The former test covered only the deleted request. The new one asserts the child's own request, its next hop and its end. |
| `NoCameraIsSparedAWaitForTheCpu` (e2e4f325) | **Narrower, by design:** its input now has a backlog too, and a new test asserts the opposite without one. No scenario's limit changed. |
| Trials and tickets (34f56fa2, 32064669) | Only added cases. The proof is stricter for confirming and **was weaker for the baseline** (570). A request at the start changes no rule for accepting a ticket. |
| 55f2c93b, 719c15a3 | Two tests went with the code for programs of 0.7.0. The header of a confirmed release is now asserted. No disk format uses the changed message, whose version already differs from 0.8.0's. |
| `LinkJitter.DoesNotThrottleABusyRoute` | Stricter: a limit of 0.95 for 0.85, and a fourth seed |
| `RedundancyControllerTest`, `GapDetectorTest`, `ViewerRecorderTest`, `format_test.cpp`, `test_commands.py` | New signatures or inputs, with assertions as exact |

## Not tested

The whole test suite, the reproduction scripts, sanitizers, the console, steering, incidents, `ridgeline release`, reserve mode, power loss and hard disks, real radios and more than one host.
`audit_apply.py` judges neither promise 5 nor the moment at which a block is saved, and injects no fault at the crippled relay or its camera. No run had more than 24 cameras or three archive nodes.
