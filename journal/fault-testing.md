# Fault campaign, planted bugs, fuzzing and the spool

The problem: scripted tests find the failures that someone expected. The campaign had run 60 seeds on the real mesh.

## What the campaign found

The first 8,000 seeds gave three failures. The recovery check and a new fault combination added four.

| seed | symptom | cause | change |
| --- | --- | --- | --- |
| 6749 | `saved_lost` under a quota | Catch-up displaced the newest footage; see [archive.md](archive.md). | The archive |
| 6654 | `saved_lost` under a quota | The checker assumed expiry by capture time. Backfill arrived later and rightly displaced the block. | The checker now counts the bytes that arrived after a block. With a surge, that is stricter than the old estimate. |
| 1519, 1270 | A gap of 5 to 6.5 s | Weather without link retries: 55 to 65% route loss. Faster statuses cut the mean gap only from 3.7 to 3.6 s. | Promise 5 is not judged in those seeds. |
| 1725, 2375, 1167 | `out_of_order` | The new combination also cut off the archive, or let the camera reboot just before, so no node knew the last epoch. | A stated condition of promise 2; the combination excludes those faults. |

The last case has no fix while live video must start without the archive. Adding a margin to an epoch that comes from a
wrong clock was rejected on paper: two such grants collide again, and 32 bits allow few of them.

The safety checks pass a system that never recovers, so a third of the seeds run on for 60 s and must save everything.

## Restarts, pauses and long faults

These come from the campaign, the audit's schedules, a review, and 500 runs of 400 s with faults of up to 200 s. The
campaign's faults are too short for the second and third. Each has a test that failed before.

| symptom | cause | change |
| --- | --- | --- |
| After a gateway's restart, a camera's blocks decoded but were not delivered for 16 s or more | The restart was incidental. The camera had been paused, so its relays had taken their links down, and waited for a beacon that a camera with a route did not send. It got no feedback, and the new boot no clock bound. | A data frame also restarts the probes. |
| No video for 41 s after a camera's pause of 200 s | The probe interval is a quarter of the link's silence, which included the pause. The first guess, an inflated round-trip time, changed nothing. | The interval is bounded. The freeze is 0.7 s. |
| `slow_reroute` for 42 s | The test bed found a path through a gateway without its wired side. | Only relays forward. |
| Seed 1901: a delivered block had no `released` event | The seed no longer fails, but a scripted failover gives the same history: the cache replays an overtaken block in order, which keeps promise 2. | An overtaken block counts as released, and a late one can no longer pass the client's limit, which is 10 ms higher. One shared limit failed: the wire's delay made clients blame their connection. |
| Seed 2313: a block was never saved | A stalled source delivered it 4 s after capture, and the power failed 1.7 s later, within the 2.5 s in memory. | The campaign allows 4.5 s from the block's close instead of 5 s from its capture. |
| `live.ts` skipped the rest of a block | A partly played block expired and returned as one recovered piece. | The player then waits for a keyframe. |
| `wrong_date` | A camera took the UTC in its feedback as current, although that may have waited 2 s. | It adds the packet's age, and for a first feedback half of the remaining round trip. |
| No sequence request for 120 s | A neighbor without a working link had a newer number. | Only usable offers count. |

## 20,000 seeds on the strict radio model

| seeds | symptom | cause | change |
| --- | --- | --- | --- |
| 795, 3420, 3754, 5657, 7237 and others | `duplicate` in the substream, after a viewer resubscribed | The client took an old block for a new one: a stale early frame in a gateway's cache had ended priming, or a slow connection had hidden the block's age. | The client remembers where each camera's last subscription ended. Not recovering any block older than the subscription, the first fix, covered only the second cause. |
| 5202 | A block of 584 kB was never saved | Backfill sent it at once, and its last packets expired after 2 s on a 5 Mbit/s route, in every attempt. | A large block is spread over time, and the gateway keeps its assembly while symbols arrive. |
| 13398, 16087 | `unreported_missing` in the substream | A source stalled after its first frame, so the one measured interval, 4 s, became the next frame's duration. | An interval above 1 s needs two samples. |
| 10938 | A block was never saved | The campaign: it was captured within the 100 ms by which a simulated power loss may follow its event. | The allowance includes that window. |
| 19023 | `duplicate`, `out_of_order` | A camera disk restored from a backup without an epoch | None. It is a stated limit of promise 2. |
| 3044, 5307, 6558, 9035, 7749, 12310, 17156, 18431 | `slow_reroute`, 5.2 to 10 s | In the first four, relays were throttled to 0.5 Mbit/s. The fifth has half-duplex 5 Mbit/s radios in weather. The others were not traced. | None. It is the known miss of promise 5. |

## The new radios and wired paths

Every seed has a scenario with a MAC scheduler. Of 2,000, 78% had a rate per link, 79% were half duplex, 25% had shared channels and 39% rain. Its five cameras at most test
faults, not capacity. Every odd seed has narrow uplinks, 75% of them with viewer gateways, and a sudden shortage or steal time. A seed takes 5.3 s of CPU time, at most 16, and up to 83 MB.
The draws, limits and checker did not change during these runs.

| build | seeds | count | failed |
| --- | --- | --- | --- |
| 7203472f | 12000000 to 12000484 | 485 | 12000041, 12000045, 12000335, 12000439 |
| 667af5e8 | to 12000801 | 317 | 12000687, 12000694 |
| 07e376a1 | to 12001150 | 349 | |
| 45265268 | to 12001381 | 231 | |
| f1519793 | to 12001792 | 411 | |
| 1963bc10 | to 12001964 | 172 | |
| 41c21ee3 | to 12002600 | 636 | 12002259 |

**7 of 2,601 seeds failed, so the aim of 2,000 without a failure is missed.** None had a lost saved block, a wrong frame, a wrong date or an understated age.
On 7203472f, 0 of 300 steal scenarios alone failed (from 12100000), and 5 of 240 shortage scenarios (from 12200000).

| seeds | symptom | cause | state on 1963bc10 or later |
| --- | --- | --- | --- |
| 12000041, 12000045 | Freezes of 6.0 and 6.4 s | A viewer gateway with a slow link kept its cameras; see below. | Fixed |
| 12000335, 12000439, 12200189 | Freezes of 5.0 to 8.5 s | [Bug 470](bugs/bug-470-shortage-without-viewer-gateways.md) | Pass |
| 12200179, 12200225 | Freezes of 6.2 and 7.0 s | The same, with a GOP of 4.8 s | Fail |
| 9330023, 12200159, 12002259 | Blocks unsaved after 60 s | [Bug 540](bugs/bug-540-loaded-slow-radios-never-catch-up.md) | Fail |
| 5100151, 12200066 | The same, or under 90% live | Bug 540 | Pass |
| 12000694 | A freeze of 6.0 s | [Bug 541](bugs/bug-541-rain-on-shared-channels-with-fades.md) | Fails |
| 12000687 | A freeze of 5.0 s | [Bug 542](bugs/bug-542-surge-on-a-narrow-uplink.md) | Fails |

**A slow link beside stalled hosts.** Only the third of the viewer gateways with the highest [relief levels](slow-hosts.md) gives up work. Stalls reach a high level at once
and hold it for 10 s, whereas a queue climbs in steps. So a gateway whose link delayed video by seconds kept its full share, because a peer stalled or had stalled.
A queue of 1 s that is the gateway's own now gives a level above that of any stall. In 12 variants of each seed, failures fell from 10 of 24 to none, and the longest
freeze from 6.4 to 2.1 s. `slow_hosts` has the same figures on seeds 2, 21, 23 and 36. Known issue 384 is unchanged, since its only viewer gateway has no substitute.

Bypassing a distributor whose heartbeats are late was rejected on paper: behind a slow source each distributor would be late in turn, and every change repeats video on that link.

## Planted bugs

A compile-time switch would put the bugs in the product's sources. A patch file breaks on any nearby edit, and needs a
second build of everything. CMake instead inserts statements at the start of a named function, in a copy of one file,
and links that ahead of the library. When written, the three were caught at seeds 6, 18 and 4, within 3 s.

## Fuzzing

Recomputing tags in the harness would repeat each format. With `--wrap` on five library functions, the targets needed no
change when the radio format did. Parser targets found one mismatch: the feedback decoder accepted 15 reports, and the encoder 8.
Mutating traffic between running nodes is a thousand times slower, but found the serious bug in under 10,000 executions: a
retraction with a finite distance made a route both retracted and reachable, and a node then redirected one packet to the
same gateway for ever.

## Syncing the spool

Unsynced files lose up to the kernel's write-back delay, about 30 s, and a solar camera loses power just when it has been cut off.
These were weighed on paper. A blocking sync of each file stalls live video whenever blocks are being shed. One shared
log would need fewer syncs, but a second format. `syncfs` flushes other programs' data too. A background thread that syncs
each file keeps format 1, at the price of not seeing errors; the checksum catches those later.

## Fuzzing coverage of 0.4.0

| target | input | executions | edges covered |
| --- | --- | --- | --- |
| `radio_frame` | A frame | 4,800,000 | 345 |
| `radio_payload` | A symbol, status, feedback, block or telemetry | 2,500,000 | 569 |
| `wired_message` | A viewer, gateway, tunnel or archive message | 3,200,000 | 1,519 |
| `frame_record` | A block's media | 2,800,000 | 169 |
| `spool` | Spool files, through recovery and backfill | 96,000 | 1,227 |
| `segment` | Segments and chunk files, through recovery, compaction, scrub and reads | 11,000 | 2,669 |
| `radio_nodes` | Frames between a camera, two relays and a gateway | 3,800 | 4,943 |
| `wired_nodes` | Messages between a viewer, two gateways and three archive nodes | 1,900 | 7,476 |

The figures are from `tools/fuzz.sh 60` with an empty corpus, on a busy 32-vCPU virtual machine. No target failed.
