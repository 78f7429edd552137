# Auditing the promises from outside

## Problem

`ridgeline check` believes the history, and the nodes write the history. A camera node that stamps a late frame as fresh,
or a remuxer that drops a frame, passes it. The audit (`tools/audit`) was written from the documents, apart from the
product, and shares no code with it.

## Ground truth

| option | result |
| --- | --- |
| A looped media file | Rejected. Every camera sends the same frames, so swapped cameras and a repeated loop are invisible, and the capture time is still the node's own. |
| An RTSP server in the audit, with a session and frame number in each frame's SEI | Chosen. It gives bytes, order across reboots, and a capture time on the client's own clock. |

The history supplies only fault times, radio reachability, and which blocks were shed or confirmed as saved.

## Promises and checks

| promise | source | finding |
| --- | --- | --- |
| Blocks and frames are bit-exact, from the right camera, on every output | promise 1 | `corrupt` |
| A block ID always means the same bytes | archive.md | `mutable_block` |
| Frames lost at ingest skip an ID; a stall is announced within 3 s | promise 1 | `unreported_missing`, `unreported_stall` |
| IDs follow capture order across reboots, wipes, rollbacks and clock steps; the cursor holds across failover | promise 2 | `out_of_order` |
| The age bound is an upper bound; `live.ts` and `watch` are at most 2 s old | promise 2, api.md | `late` |
| Video outputs start and resume at a keyframe | api.md | `undecodable` |
| A complete page, export, timeline or `no_footage` omits no block that was saved before the request, during faults too | promise 3 | `saved_omitted` |
| An outage leaves no hole, unless the camera node itself failed | radio-protocol.md | `footage_lost`, `slow_backfill` |
| Footage has the right UTC; a snapshot states its age | api.md | `wrong_date`, `stale_snapshot` |
| 99% decode without retransmission | promise 4 | `undecoded` |
| No gap over 5 s | promise 5 | `slow_reroute` |

Not covered: `held_back`, power loss and disk errors (only `simulate` has them), retention, authentication, the console.

Ten falsifications of a real record, such as a changed frame, a deleted saved block and an emptied timeline, were each
found by the audit's checker.

## Results

No run found a wrong byte, a duplicate, a reordering, an undecodable frame or an omitted saved block. The 32-core host
was shared, at a load of 30 to 250. Seed 220760 had no finding in three whole audits after
[its fixes](#seed-220760-a-suspended-host). The last ran on `e021704`, with the restored throttle range:

| profile | blocks checked | complete archive reads | live ratio | longest gap, shed video aside |
| --- | --- | --- | --- | --- |
| `mesh` | 25,542 | 528 | 0.993 | 0.8 s |
| `storage` | 25,370 | 345 | 0.902 | 2.4 s |
| `overload` | 35,313 | 729 | 0.577 | 3.0 s |
| `coding` | 3,155 | 237 | 0.987; all decoded at 29% symbol loss | 0.8 s |

Earlier runs did fail. `overload` seed 981 had a gap of 5.6 s, on which the audit and `ridgeline check` agreed. Seed 941,
with stacked throttles, missed the 120 s backfill timeout: one camera backfilled steadily, but at about a quarter of real
time. Seven runs at a host load of about 200 had findings about time. Two led to the defects below, and the
others that were traced came from stalls of the host.

The same schedules were also simulated (synthetic source, 15 frames a second, `duration_s = 55`), because a simulated
failure is free of the host's noise.

| finding | evidence | state |
| --- | --- | --- |
| After relays fail, cameras keep sending into a bottleneck that drops part of every block | `slow_reroute` in 4 of 8 simulated seeds with relay faults, and 27 s in `up` with 1.45 Mbit/s radios. The send limit is absolute, so a 0.5 Mbit/s camera sheds only from a price of 34. | Those seeds pass since "Resend what a failed relay held". It remains in 2 of 16 new `overload` seeds (963, 966), and in 1 of 2 `mesh` seeds with a 20 ms hop delay. A third of the send limit makes those three pass, but only by calling the video shed: their gaps stay as long. Not adopted. |
| `kTransientQueueTolerance` made that worse | `overload` seeds 961 to 976 and 1001 to 1020: 15 of 36 fail. On the last 20 there are 28 violations, against 6 without the tolerance; reverting the round trip sampling or `kMaxPrice` leaves 29. Tolerated packets are not dropped, so the price that ends the tolerance rises slowly. | The tolerance now ends after 500 ms, which left 5 of 36. Later changes to the price and to shedding ([congestion.md](congestion.md)) leave 2 of 36: seeds 963 and 1011. |
| Without link retries, a chain collapses when the hop delay is long | 24 cameras of 0.5 Mbit/s on 100 Mbit/s radios: on time 1.0 at 10 ms, 0.19 at 20 ms. First seen in `up` on a starved host, where the send ratio rose from 2.5 to 4.7 and nothing was shed. | Fixed, 0.988 at 20 ms: a link never learned a round trip above its initial timeout. The first guess, that waiting for the window does not raise the price, was wrong. |
| `ridgeline check` accepted one `missing` range of all block numbers as an excuse for every later gap | 1 of 20 doctored histories | Fixed: a range covers only blocks that were captured by then. |
| After a stall of the IP camera, the burst of old frames becomes blocks of one frame, which overtake each other | A block's timeout counts from its backdated capture time. | Fixed: it counts from the first frame's arrival. Frames that are 2 s old go to backfill, and younger ones share blocks of up to 1 s. After a 12 s stall, 1 of 1,182 blocks had one frame. |

The emulator was read line by line against the model in testbed.md, and no deviation was found. The model itself passes
5% of the frames in a fade independently, and the mesh relies on that when it sends up to 40 copies of an ack. A real fade
may pass none.

## Mistakes in the audit itself

- `load_factor = 0.3` gave 1.45 Mbit/s radios on this small map, and at most 56% of the video arrived without any
  fault. Single relays saturate long before the gateways' links do. The profiles use 0.12.
- Seven overlapping throttles left radios at 0.2 Mbit/s, where one keyframe takes 2 s per hop. No protocol can keep
  promise 5 there, so it now states that condition, and each node is throttled once; see [test-waivers.md](test-waivers.md).
- On a host at a load of 200, the audit's own process stalled for up to 2.4 s, which looked like late video and wrong
  dates. It now records its stalls. A starved host can still cause `slow_backfill` and `slow_reroute`; the audit warns of
  that, and fails all the same.
- The first gap check excused any gap near the cause `congestion`, and reported 0.08 s for a run that lost 3% of its
  video. It now subtracts only the video that was shed.

## Three replaced tests

| test | verdict |
| --- | --- |
| Promise 4 | Stricter: 26 to 30% loss instead of over 20%, twice as long, and no camera can be exempt. The four old cases still hold the promise, as do 11 runs with new seeds. |
| Realized link loss | Weaker. Ack copies raise the realized loss, so the remaining lower bound tolerates a softer emulator than before, and the two-sided test has no long fades. |
| Weather | Weaker. One link at the 0.95 cap does not show the amount that weather adds. |

`Faults.AMapLosesItsMeanLossPlusThatOfTheWeather` restores both, within 0.02 instead of 0.08, with probes and the default
fades. It fails if weather adds 80% of its `extra_loss`.

## Seed 220760: a suspended host

On `2eefcf8` this seed gave `wrong_date` for 5,575 blocks of `mesh` (21.5 s off) and 5,494 of `storage` (77.4 s off).
`storage` also had 22 `footage_lost`, 24 `slow_reroute` and 22 `unreported_missing`, and `coding` gave no result. That
run's files were not kept, so the causes come from reproducing its findings.

| finding | cause | evidence |
| --- | --- | --- |
| `wrong_date` | The audit. `up` dates a run by the wall clock at its start, and the audit sampled that clock at the end. The virtual machine's wall clock had stepped in between. | The first guess, "a fifth of the blocks", compared distinct blocks with observations: it was all of them. Adding 77.4 s to the audit's offset flags 5,131 of 5,133 blocks, from -8.5 s as in the report. The host's wall clock had gained 121 s on its monotonic clock since boot. |
| `footage_lost` | The product. A camera node that had not run for 5 s took that for a silent IP camera, and closed a connection that held frames. | Stopping all processes for 12 s gave the same 22 findings, of 3 to 181 frames. With the fix, none. |
| `slow_reroute`, `unreported_missing` | Time. A stopped viewer gets neither video within 5 s nor a notice within 3 s. | The same stop gives both. All 148 skipped blocks, and all 2,916 after the fix, were in a missing range before the next delivery. |
| No result for `coding` | Unknown | It did not recur. |

The date check was replaced. It samples the wall clock when the cluster starts, and accepts 2 s around the period from a
frame's scheduled to its actual sending. The old one exempted every block sent within 0.3 s of the audit's own stall, yet
flagged 43 later blocks of the same burst. The product had dated all 9,009 blocks of that run within 0.13 s of their
schedule. Shifting them by 2.5 s flags all 9,009 in one direction, and in the other the 7,827 that were not sent late.

If the audit's process alone stalls for over 5 s, its sources are silent and the nodes rightly reconnect. Frames that it
then writes to the closed connections still count as `footage_lost`, so it warns of such a stall.

Reading the code for the wrong dates found real ways to get one, which [dates.md](dates.md) describes.

## The audit of 0.3.0

A model that wrote none of the product or of the audit repeated it on `86314f0`, after the last changes to the protocol.
The two seeds were new and ran once, side by side on 8 cores of a shared host. Neither had a finding or a warning, and
`ridgeline check` rejected all 20 falsified histories of each.

| profile | seed | blocks checked | complete archive reads | live ratio | longest gap, s | with shed video, s |
| --- | --- | --- | --- | --- | --- | --- |
| `mesh` | 604913 | 34,562 | 785 | 0.867 | 2.7 | 3.6 |
| `mesh` | 377052 | 30,316 | 675 | 0.850 | 3.2 | 6.7 |
| `storage` | 604913 | 31,955 | 578 | 0.906 | 1.9 | 1.9 |
| `storage` | 377052 | 25,637 | 480 | 0.834 | 1.7 | 2.1 |
| `overload` | 604913 | 51,675 | 1,163 | 0.625 | 3.0 | 7.6 |
| `overload` | 377052 | 40,293 | 838 | 0.647 | 3.2 | 7.1 |
| `coding` | 604913 | 3,374 | 249 | 0.989; all decoded at 28% symbol loss | 0.8 | 0.8 |
| `coding` | 377052 | 3,085 | 250 | 0.988; all decoded at 30% | 0.8 | 0.8 |

The `mesh` ratios are below seed 220760's because of their schedules: the same code simulates those three seeds at 0.895,
0.873 and 0.996.

### What is not checked from outside

Each of the five promises has a check in [the table above](#promises-and-checks). These parts have none:

| part | covered by |
| --- | --- |
| A later block is never held back | `held_back` in `simulate`. A client cannot see when a block decoded. |
| "Saved" means two synced copies | The audit takes `saved` from the history, and `ridgeline check` compares it with `durable`. A kill keeps the page cache, so only `simulate` tests the sync. |
| Which video was shed | The camera's own events. The audit now also prints the longest gap without that exemption. |
| Live video is never resent | Nothing directly. A resent block that reached a viewer twice or after 2 s would be a finding. |

### Promise 5 in overload

`overload` seeds 9001 to 9100 were simulated with the synthetic source at 15 frames a second, `duration_s = 55` and
`drain_s = 15`. The gaps are each run's `longest_gap_ms`, which includes shed video.

| code | runs that fail `check` | median gap, s | over 5 s | over 10 s | longest, s | median on time |
| --- | --- | --- | --- | --- | --- | --- |
| `e6e733a`, with a circuit breaker that never opens | 20, all `slow_reroute` | 6.8 | 74 | 17 | 13.9 | 0.722 |
| `e6e733a` | 0 | 5.7 | 68 | 6 | 14.2 | 0.716 |
| `86314f0` | 0 | 5.9 | 75 | 6 | 13.6 | 0.717 |

So the breaker does remove most gaps over 10 s, but the fall from 20 failures to none overstates it: it sheds blocks that
would have been lost, and shed video is exempt. The six longest gaps of each version with the breaker were read block by
block. Of their 12 to 14 s, 8 to 11 were shed. The camera sent a keyframe about every 2 s, with one or two repair symbols,
and nearly all lost more than that. Two decoded after 1.9 and 2.1 s, and three while a gateway was cut off from the wired
network. At `86314f0`, all 31 runs with relays throttled to under 30% had a gap over 5 s, and 21 of the 36 at 40% or more.
Whether more repair for those keyframes would help was not tried.

### Fuzzing

Each target ran for 60 s.

| target | executions | result |
| --- | --- | --- |
| `radio_frame` | 6,231,675 | No finding |
| `spool`, extended to pending blocks, grants and names | 116,083 | No finding |
| `segment` | 12,117 | It crashed at once, in the simulated disk ([design-review.md](design-review.md#the-changes-since-020)). No finding after the fix. |

## After the last fixes

Two changes followed that audit: the detour around long queues, and keeping the pending footage on a new disk. With both,
`run_audit.py --seed 815322` had no finding in any profile, and 40 simulated `overload` schedules had no violation. The `overload`
profile's longest gap was 3.2 s, or 7.9 s with shed video.

## The audit of 0.4.0

A model that wrote none of the product or of the audit repeated it on `ae8ec91`. The two seeds were new and ran once, side
by side on 5 cores of a shared host at a load of about 35. Neither had a finding or a warning, and `ridgeline check`
rejected all 20 falsified histories of each.

| profile | seed | blocks checked | complete archive reads | live ratio | longest gap, s | with shed video, s |
| --- | --- | --- | --- | --- | --- | --- |
| `mesh` | 913515 | 24,682 | 531 | 0.895 | 2.8 | 4.0 |
| `mesh` | 493941 | 28,482 | 589 | 0.893 | 2.9 | 4.8 |
| `storage` | 913515 | 25,552 | 385 | 0.883 | 2.0 | 2.0 |
| `storage` | 493941 | 30,469 | 485 | 0.872 | 2.0 | 2.0 |
| `overload` | 913515 | 38,219 | 771 | 0.696 | 2.8 | 5.6 |
| `overload` | 493941 | 32,078 | 667 | 0.656 | 3.4 | 6.5 |
| `coding` | 913515 | 3,261 | 248 | 0.990; all decoded at 31% symbol loss | 0.8 | 0.8 |
| `coding` | 493941 | 3,104 | 250 | 0.988; all decoded at 29% | 0.8 | 0.8 |

Seeds 1 to 2,000 of the fault campaign passed. It reported the planted bugs at seeds 40 (ack before sync), 18 (answer
before catch-up) and 4 (no feasibility check). Each of the eight fuzz targets ran for 60 s without a finding.

### Coverage of the changes since 0.3.0

The promises are unchanged, and so are their [checks](#promises-and-checks) and the
[parts without one](#what-is-not-checked-from-outside).

| change | could break | checked by |
| --- | --- | --- |
| The decoder predicts a block's size | Promises 1 and 4 | `corrupt`, `undecoded` |
| A lateness warning lengthens blocks, the open one included | Promises 1 and 2 | `corrupt`, `late`, `out_of_order`. The audit does not record whether a warning was sent. |
| Routes avoid a suspected relay after 250 ms | Promise 5 | `slow_reroute`, and the campaign's hop limit check |
| Backfill runs up to a price of 8 | Promise 5, and backfill itself | `slow_reroute`, `footage_lost`, `slow_backfill` |
| A removed archive file is truncated in steps | Promise 3 | No profile: the audit never fills a 4 GiB segment, and `simulate` has its own file system. |
| A refused direct write goes through the page cache | Promise 3 | Only the `PosixFileSystem` tests |

Only files of 64 MiB or more are truncated in steps. So `storage` seed 913515 ran twice more, with
`archive.segment_mib = 66` and `FAULT_DURATION_S = 150`. In the first run each node wrote three chunk files. The runs
checked 91,589 and 86,407 blocks, with 1,422 and 1,451 complete archive reads, and had no finding.

### The overload simulations

The [100 simulations](#promise-5-in-overload) were repeated, on 0.3.0 as released too. Its published figures were those
of `86314f0`, which preceded its last two changes.

| code | runs with `slow_reroute` | other runs that fail `check` | median gap, s | over 5 s | over 10 s | longest, s | median on time |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `10c5293` (0.3.0) | 0 | 1 | 6.6 | 81 | 8 | 15.6 | 0.717 |
| `ae8ec91` | 0 | 1 | 5.9 | 73 | 6 | 12.8 | 0.714 |

Seed 9026 fails on both versions. On `ae8ec91` it has 1 `duplicate`, 1 `out_of_order` and 76 `unreported_missing`:

| time, s | camera 1 |
| --- | --- |
| 17.1 | It boots on a wiped disk, while no gateway is reachable. |
| 20.1 | The backup is taken. It has two pending blocks and no epoch. |
| 22.8 | It gets an epoch, and backfills the first pending block, which never reaches the archive. |
| 28.8 | It boots on the backup, and gets a higher epoch. |
| 34.5 | It backfills both pending blocks under that epoch, so they sort after footage that was captured later. |

That is the cost of counting a disk without an epoch as new, which promise 2's conditions exclude. They named only the
repeat, and now name the order too. The `unreported_missing` count follows from those two numbers: without the two
blocks' events the history passes, and so does the scenario with the backup taken at 24 s. Both viewers got their blocks
in order, and a missing range for every other block. The audit's schedules can draw this case and do not exempt it, so
`storage` and `overload` can fail on it; it occurred in 1 of these 100 schedules.

## The audit of 0.5.0

A model that wrote none of the product or of the audit ran every profile once on each of five new seeds: three on
`44f3658`, and two on `ed2de7e`, which adds a fix to ingest. Three of the 25 runs had findings, from two faults of the
product. None had a wrong byte, a duplicate, a reordering, an understated age, an omitted saved block or lost footage.

### New promises and checks

| promise | finding |
| --- | --- |
| Early frames are a bit-exact prefix of their block, and none repeats when a viewer fails over inside a block | `corrupt`, `out_of_order` |
| Recovered and substream blocks are bit-exact, and a hole in the substream skips an ID | `corrupt`, `unreported_missing` |
| `live.ts` and `watch` carry the requested stream with rising timestamps, and change streams at a keyframe | `wrong_stream`, `out_of_order`, `undecodable` |
| No age is understated by over 0.1 s, and a snapshot obeys `max_age_s` | `understated_age`, `stale_snapshot` |
| Blocks of both streams, and each frame of `export.zip`, are dated within 1 s (formerly 2 s) | `wrong_date` |
| A manifest has the right hashes, and lists exactly the holes | `corrupt`, `wrong_manifest` |
| A reachable camera has a picture of either stream within 5 s. Shed video is no longer exempt. | `slow_reroute` |

Fades now lose every frame. The new profile `field` has half-duplex radios with access overhead and MAC retries, configured
with twice their true rate. Each run's checker found all 20 falsifications of its record, and `ridgeline check` rejected all
20 falsified histories of each seed.

### Runs

The seeds of a commit ran side by side on a shared 32-core host, at a load of 2 to 56. None warned of an overloaded host.
The live ratio is the main stream's, and includes the time in which a camera was down. A freeze counts both streams.

| commit | seed | profile | blocks checked | early frames | complete archive reads | live ratio | longest freeze, s | findings |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `44f3658` | 132218 | `mesh` | 15,135 | 12,450 | 570 | 0.993 | 0.00 | None |
| `44f3658` | 132218 | `storage` | 13,876 | 11,540 | 469 | 0.954 | 1.33 | None |
| `44f3658` | 132218 | `overload` | 18,292 | 14,881 | 549 | 0.639 | 3.32 | None |
| `44f3658` | 132218 | `field` | 14,309 | 12,498 | 441 | 0.583 | 4.99 | None |
| `44f3658` | 132218 | `coding` | 4,123 | 858 | 243 | 0.989; 100% decoded at 27% symbol loss | 0.61 | None |
| `44f3658` | 144527 | `mesh` | 15,712 | 13,782 | 634 | 0.862 | 2.99 | None |
| `44f3658` | 144527 | `storage` | 13,922 | 10,703 | 446 | 0.928 | 1.55 | None |
| `44f3658` | 144527 | `overload` | 18,884 | 16,419 | 623 | 0.584 | 4.99 | None |
| `44f3658` | 144527 | `field` | 18,539 | 18,385 | 675 | 0.446 | 2.13 | None |
| `44f3658` | 144527 | `coding` | 4,162 | 789 | 246 | 0.989; 100% decoded at 30% symbol loss | 0.79 | None |
| `44f3658` | 677975 | `mesh` | 14,337 | 12,438 | 562 | 0.903 | 0.99 | None |
| `44f3658` | 677975 | `storage` | 11,568 | 10,036 | 367 | 0.778 | 4.20 | None |
| `44f3658` | 677975 | `overload` | 21,001 | 17,733 | 649 | 0.570 | 4.99 | 10 `wrong_date` |
| `44f3658` | 677975 | `field` | 17,154 | 15,855 | 648 | 0.713 | 1.74 | None |
| `44f3658` | 677975 | `coding` | 4,195 | 788 | 241 | 0.981; 100% decoded at 30% symbol loss | 0.76 | None |
| `ed2de7e` | 666600 | `mesh` | 14,840 | 13,112 | 574 | 0.970 | 0.20 | None |
| `ed2de7e` | 666600 | `storage` | 11,854 | 9,430 | 447 | 0.717 | 1.25 | None |
| `ed2de7e` | 666600 | `overload` | 17,117 | 13,849 | 731 | 0.543 | 7.99 | 3 `slow_reroute`; `check` fails |
| `ed2de7e` | 666600 | `field` | 15,546 | 15,038 | 598 | 0.699 | 2.27 | None |
| `ed2de7e` | 666600 | `coding` | 4,231 | 774 | 249 | 0.990; 100% decoded at 30% symbol loss | 0.66 | None |
| `ed2de7e` | 700860 | `mesh` | 15,188 | 13,046 | 572 | 0.995 | 0.72 | None |
| `ed2de7e` | 700860 | `storage` | 13,524 | 10,675 | 346 | 0.877 | 3.90 | 14 `wrong_date` |
| `ed2de7e` | 700860 | `overload` | 17,971 | 15,878 | 674 | 0.586 | 3.45 | None |
| `ed2de7e` | 700860 | `field` | 16,154 | 15,286 | 558 | 0.579 | 3.99 | None |
| `ed2de7e` | 700860 | `coding` | 4,280 | 878 | 247 | 0.981; 100% decoded at 28% symbol loss | 0.69 | None |

Two more `storage` runs used conditions that no profile has:

| commit | seed | condition | blocks checked | live ratio | longest freeze, s | findings |
| --- | --- | --- | --- | --- | --- | --- |
| `44f3658` | 908831 | The RTSP connections stall 88 times for 0.5 to 3 s, and catch up at 1.3 to 10 times real time | 13,389 | 0.920 | 1.57 | None |
| `ed2de7e` | 382653 | The whole cluster has one core, about half of what it otherwise uses | 38,577 | 0.710 | 2.05 | 2 `slow_backfill` |

The schedules were also simulated on `d556fb3` with `simulate_overload.py --first-seed 229943`:

| profile | seeds | runs that fail `check` | longest freeze, s |
| --- | --- | --- | --- |
| `mesh` | 20 | 0 | 1.1 |
| `storage` | 20 | 0 | 2.5 |
| `storage`, plus 20 s of `slow_cpu` on all relays, at 2 to 20 ms per wake-up | 40 | 0 | 2.5 |
| `field` | 20 | 0 | 3.7 |
| `overload` | 100 | 4, all `slow_reroute`: 229945, 229950, 229999, 230011 | 7.4 |

### Findings

| finding | cause | evidence |
| --- | --- | --- |
| `wrong_date`: 10 blocks 1.3 s early, and 14 blocks 1.6 s early | The product. Ingest assumes that a first frame has waited since the IP camera's last RTSP reply. A paused node gets no replies, so it adds the camera's whole start delay to every frame's age, until 4.5 s of regular arrivals disprove it. | Both nodes were paused 0.2 to 0.3 s after a boot, and their sources began 1.33 and 1.69 s after `PLAY`. The error ended 4.5 s after each pause, with a step that leaves a hole between the dates of consecutive frames. `ridgeline check` passed, because it takes capture times from ingest. |
| `slow_reroute`: 5.1, 5.5 and 8.0 s | The product: promise 5's known miss in overload. | All relays were throttled to 0.24 while a gateway and relays were killed. `check` agrees on the first two cameras, and finds another. In the four simulated failures the throttle was 0.21 to 0.25. Three other runs froze for 4.99 s. |
| The 8.0 s of these, which `check` does not report | A difference of definitions. The audit counts a block only if its GOP has arrived before it. | One substream block arrived mid-freeze, 0.14 s before its keyframe was recovered. Counting it leaves two freezes of at most 4 s. The audit is unchanged. |
| `slow_backfill` on one core | The imposed shortage. Backfill waits while a route is short of CPU time. | Both cameras still reported unsaved video at the 120 s timeout, and were saving it oldest first. |

### What is not covered

- The [earlier omissions](#what-is-not-checked-from-outside) remain, except that shed video no longer excuses a gap. So do
  power loss, disk errors, retention, authentication and the console.
- The source is H.264 over TCP at a constant frame rate, without B-frames, sender reports, holes or wrong timestamps. No
  committed profile stalls it, limits CPU time or throttles a wired link.
- Steering, holds, logouts, the audit log, refusals under load, time-lapses, a gap's stated cause, and placement on more
  than three archive nodes have only the product's own tests.
- The WebSocket clients neither follow `CameraLocation` nor resubscribe on one connection. Only `ridgeline watch` and the
  cluster's recording viewers run the client library.
- The clusters have at most 24 cameras.

### Repeat after the fix of `wrong_date`

A model that wrote none of the product or of the audit reviewed `079a5ce`, and ran the two schedules that had found
`wrong_date` and two new seeds, once each, side by side at a load of up to 57. No run had a `wrong_date`. **The review found
two regressions that understate ages**, in conditions that the audit's source does not produce.

| seed | profile | blocks checked | largest date error, s | live ratio | longest freeze, s | findings |
| --- | --- | --- | --- | --- | --- | --- |
| 677975 | `overload` | 21,949 | 0.38 | 0.587 | 5.45 | 2 `slow_reroute` |
| 700860 | `storage` | 13,027 | 0.39 | 0.879 | 3.91 | None |
| 467750 | `mesh` | 15,233 | 0.36 | 0.864 | 0.99 | None |
| 467750 | `storage` | 12,710 | 0.35 | 0.818 | 5.51 | 11 `slow_reroute` |
| 467750 | `overload` | 19,241 | 0.37 | 0.685 | 2.59 | None |
| 467750 | `field` | 20,091 | 0.37 | 0.642 | 1.85 | None; the audit itself stalled for 1.1 s |
| 467750 | `coding` | 4,191 | 0.35 | 0.979; 100% decoded at 30% symbol loss | 0.60 | None |
| 692143 | `mesh` | 14,572 | 0.39 | 0.913 | 0.99 | None |
| 692143 | `storage` | 13,662 | 0.33 | 0.864 | 1.39 | None |
| 692143 | `overload` | 19,560 | 0.36 | 0.489 | 2.83 | None |
| 692143 | `field` | 17,265 | 0.38 | 0.575 | 2.16 | None |
| 692143 | `coding` | 4,045 | 0.36 | 0.988; 99.9% decoded at 30% symbol loss | 0.65 | None |

Three runs paused a node between `PLAY` and a slow source's first frame: the first two, and 467750 `storage`. Their main
streams began 1.33, 1.69 and 1.33 s after `PLAY`, and were dated within about 0.01 s. `ridgeline check` passed all 12 runs.

| finding | cause | evidence |
| --- | --- | --- |
| 677975: `slow_reroute`, 5.1 and 5.5 s | The product: promise 5's known miss in overload. The audit's viewer, as in the next row, adds 1 s to the second. | All relays were throttled to 0.25 while a gateway was wiped and relays were isolated. The recording viewers got nothing of the first camera for 5.7 s either. |
| 467750: `slow_reroute`, 5.2 to 5.5 s | The audit. Its viewer leaves an isolated gateway even if no other answers, whereas the client library stays. The audit is unchanged. | One gateway had no wired link and two archive nodes were down, which isolated the other gateway for 7 s. The audit's viewers reconnected throughout. For the three cameras traced, the recording viewers waited at most 2 s for a block. |

The review passed H.264 through `RtpStream` with chosen arrival times, at 30 frames a second unless stated. No case lost a
frame. A date that is late understates the age. The first and third rows were repeated over RTSP, with the same errors.

| start of the session | before `079a5ce` | with it | cause |
| --- | --- | --- | --- |
| A stall of 4 s, during which the camera omits seconds 1 to 4; then one burst | True dates | **The first second is 3.0 s late**, and half of it seems under 2 s old | `backdate_first_packet` takes a hole of over 2 s for a jump. The assumed delay used to cover it. The trial starts after the hole, and refutes that delay. |
| The same hole in a pause of 7 s | True dates | **118 frames up to 3.0 s late**, and 120 over 1 s early | The same |
| A stall of 4 s, a burst of 1 s of video, then 1.02 times real time | True dates | **All 600 frames up to 3.0 s late** | The burst used to spoil the 1.5 s window, which accepts rates within 3.3%, and leave the proof to the 4.5 s window, which accepts 1.1%. |
| The same without the burst | Up to 4.0 s late after 1.5 s | Up to 4.0 s late from the first frame | The same tolerance |
| A cached second of video, a stall of 3 s, then 1.2 times real time | 1.0 s late | Unchanged | Only a burst shows that a frame was captured before `PLAY`. |
| A slow start of 1.6 s with a pause, at 1 frame a second, or at 5 with B-frames | 1.6 and 1.9 s early | Unchanged, and held for 5 s | The proof does not come before the trial's deadline. |
| A slow start of 1.6 s, and a second pause or a disconnection during the trial | 1.6 s early | Unchanged | The trial ends without a proof. The audit's schedules can produce this. |

### Repeat after `0c9efb8` and `a238af7`

A model that wrote none of the product or of the audit reviewed both commits, and ran one earlier schedule and two new seeds
on `a238af7`, once each, side by side at a load of 8 to 91. Both regressions above are gone, also over RTSP. **The review
found a new one, which keeps some cameras from ever being live, and rare starts whose ages are understated more than before
`079a5ce`.** The audit's source produces neither.

| seed | profile | blocks checked | largest date error, s | live ratio | longest freeze, s | findings |
| --- | --- | --- | --- | --- | --- | --- |
| 700860 | `storage` | 13,902 | 0.39 | 0.879 | 3.73 | None |
| 660860 | `mesh` | 14,895 | 0.36 | 0.965 | 0.12 | None |
| 660860 | `storage` | 14,069 | 0.37 | 0.844 | 1.99 | None |
| 660860 | `overload` | 20,345 | 0.37 | 0.532 | 5.45 | 1 `slow_reroute` |
| 660860 | `field` | 25,382 | 0.37 | 0.537 | 2.45 | None |
| 660860 | `coding` | 4,318 | 0.37 | 0.989; 99.7% decoded at 28% symbol loss | 0.60 | None |
| 859066 | `mesh` | 14,164 | 0.36 | 0.879 | 0.99 | None |
| 859066 | `storage` | 17,503 | 0.36 | 0.795 | 1.56 | None |
| 859066 | `overload` | 17,343 | 0.39 | 0.677 | 1.67 | None |
| 859066 | `field` | 14,317 | 0.37 | 0.666 | 2.45 | 1 `doctored record` |
| 859066 | `coding` | 4,175 | 0.33 | 0.993; 100% decoded at 29% symbol loss | 0.41 | None |

`ridgeline check` passed all 11 runs. Seed 970396 of `overload_no_retry` now decodes 30,243 of 30,245 blocks, and the review
found no defect in `a238af7`.

| finding | cause | evidence |
| --- | --- | --- |
| 660860: `slow_reroute`, 5.5 s | The product: promise 5's known miss in overload. | The three busiest relays were killed as all relays were throttled to 0.23, and a gateway was then paused. A recording viewer also got nothing of the camera for 4.9 s. `check` measures 4.0 s; the audit omits two blocks that arrived at most 10 ms before their recovered keyframes. |
| 859066: the falsification "no picture" has no finding | The audit's self-test, which is unchanged. | It removes one camera's video, here that of camera 1, which was never up and reachable for over 4.6 s at a time. Removing any of the other 23 is detected. |

**The new regression.** An RTSP camera sends 15 frames a second but stamps 18 or 30, starts 1 s after `PLAY`, and answers no
request until 0.5 s later. While frames are held, neither clock gets round trips or sender reports, so the rate is not
corrected. The hold now lasts as long as `kProgressTimeout`, so the node reconnects when it ends, and the cycle repeats.

| in 40 s | before `079a5ce` | `079a5ce` | `a238af7` |
| --- | --- | --- | --- |
| Without sender reports: sessions; frames; frames under 2 s old | 1; 585; 549 to 585 | 1; 585; 508 to 511 | **4; 456; 0** |
| With a report every 5 s | 4; 532; 128 to 361 | 4; 456; 0 to 63 | **4; 456; 0** |

**Understated ages.** The review passed 4,000 random starts through `RtpStream`, before `079a5ce` and now. They combine slow
starts, stalls, bursts, holes, pauses, jitter and B-frames at 1 to 30 frames a second. One start, with a hole, lost five more
frames, which was not traced.

| starts | change of over 0.1 s | cause |
| --- | --- | --- |
| 433 | The largest error is the same, but more frames have it. | A stall that is taken for a slow start now also misdates the held frames. In 424 of these, video arrives within 2% of real time. |
| 69, at 5 frames a second or fewer | The first frames are up to 3.1 s late with B-frames, and 5.6 s at 1 frame a second with a hole. Those had true dates. | Probably the same correction of held frames, by a delay that includes later errors of the timeline. |
| 1, at 30 frames a second with B-frames: a stall of 2.4 s, then 1.04 times real time | **All 660 frames are up to 2.3 s late.** They had true dates. | The trial clock lacks the reorder depth that the SPS declares. Reserving it first removes the error. |
| 6, at 15 or 30 frames a second | Five are 0.13 s worse. A cached GOP, a stall and a hole give 2.4 s instead of 1.4 s. | Not traced |

[Limits](../docs/video-sources.md#limits) states the first row, except that jitter or a pause extends its 3% to 4%. It omits
the other rows, the new regression, a cached GOP before a stall (1.0 s late, as before), and a slow start at 1 frame a second
with B-frames (3.5 s early, as before).

### Repeat after `e2193a6`

A model that wrote none of the product or of the audit reviewed `e2193a6`, and ran one earlier schedule and two new seeds,
once each, side by side at a load of 18 to 56. No run had a finding, and `ridgeline check` passed all 11. The reconnection
loop is gone: each camera of the previous table keeps one session, with 433 to 585 frames under 2 s old. **The review found
two regressions that show old video as live**, in conditions that the audit's source does not produce.

| seed | profile | blocks checked | largest date error, s | live ratio | longest freeze, s | findings |
| --- | --- | --- | --- | --- | --- | --- |
| 700860 | `storage` | 21,355 | 0.86 | 0.700 | 3.99 | None; the host was overloaded |
| 227089 | `mesh` | 21,448 | 0.36 | 0.584 | 2.00 | None; the host was overloaded |
| 227089 | `storage` | 13,714 | 0.38 | 0.937 | 1.25 | None |
| 227089 | `overload` | 18,244 | 0.37 | 0.618 | 2.99 | None |
| 227089 | `field` | 18,656 | 0.36 | 0.647 | 2.19 | None |
| 227089 | `coding` | 4,132 | 0.37 | 0.992; 100% decoded at 25% symbol loss | 0.54 | None |
| 272380 | `mesh` | 26,349 | 0.37 | 0.556 | 2.03 | None; the host was overloaded |
| 272380 | `storage` | 13,797 | 0.37 | 0.704 | 2.47 | None |
| 272380 | `overload` | 18,714 | 0.38 | 0.606 | 1.99 | None |
| 272380 | `field` | 24,974 | 0.36 | 0.479 | 2.99 | None |
| 272380 | `coding` | 4,174 | 0.37 | 0.989; 100% decoded at 27% symbol loss | 0.66 | None |

The date error of 0.86 s is within the audit's limit. It was not traced, because a run without findings keeps no record.

**A repeated cached GOP.** An RTSP server sends the same cached second of video in every session, in one burst, and then
closes the connection. That burst is now delivered at the session's end, dated as fresh, which also resets the reconnection
backoff. The earlier code did the same only if the connection outlasted the burst.

| in 9 s: sessions; frames, all dated under 2 s old | before `079a5ce` | `e2193a6` |
| --- | --- | --- |
| The server closes at once | 6; 0 | **33; 495** |
| It closes after 0.3 s | 16; 240 | 16; 240 |

**Random sessions.** The earlier 4,000 starts agree with [the ingest journal](ingest.md#the-first-frames-delay): none loses
a frame, and the largest understatement grew in 46, all at 5 frames a second or fewer. The review also passed 9,000 sessions
through `RtpStream`, three per `Ingest`, before `079a5ce` and now. They add wrong timestamp rates, jumps, packet loss, replies
and sender reports, at 1 to 60 frames a second. Capture times and decode ticks increased in all 1.5 million frames. No frame
waited over 11 s, which is the hold plus a hole after a session's first frame.

| sessions | change | cause |
| --- | --- | --- |
| 90, with slow timestamps and a stall before the first frame | **Frames are dated up to 5.9 s late. In 19, up to 76 more old frames seem under 2 s old.** At 15 frames a second stamped as 30, a stall of 4.6 s and then 3 times real time give 3.4 s instead of no understatement. | Probably the slow timestamps hide part of the catch-up. The rest of the assumed delay is then refuted, and added to the held frames. |
| 55, at 1 frame a second, or at 5 with B-frames | Up to 4.8 s late | Not traced. [Limits](../docs/video-sources.md#limits) covers only the B-frames. |
| 2, with a stall, and a timestamp jump inside a hole | 2.1 and 2.3 s late | Probably the same correction, by a delay that includes the hole. |
| 1, with B-frames at 60 frames a second after a session at 1 | 46 frames are 2.35 s late, and 20 of them seem under 2 s old. | Probably the previous session's frame interval in the reorder delay. |
| 5 others | Up to 0.26 s late | Not traced |
| 24, at 1 frame a second with slow timestamps | A few of the 12 frames are now dropped. | Probably a corrected rate looks like a hole to `SkipDetector`. |
| 5, with a slow start and a hole | Three now drop the frames between the hole and the next keyframe, and two no longer do. | Probably the hole's length, which no longer includes the clock's step. |

The first two defects were [then fixed](ingest.md#the-first-frames-delay), without another review. The fix's author ran the
unchanged audit on `8cf72de`: every profile on the new seed 531619, and `storage` on 700860. None of the six runs had a
finding. The largest date error was 0.87 s, and the longest freeze 3.9 s.

### Repeat on `b64681a`

A model that wrote none of the product or of the audit ran the unchanged audit on two new seeds, once each. The five promises
still match their checks. All ten runs were side by side, at a load of up to 85, and each warned of an overloaded host.
`ridgeline check` passed all ten. **Four had findings, of which one is the product's.** The largest date error was 0.87 s.

| seed | profile | blocks checked | live ratio | longest freeze, s | findings |
| --- | --- | --- | --- | --- | --- |
| 445371 | `mesh` | 17,480 | 0.664 | 1.43 | None |
| 445371 | `storage` | 12,817 | 0.853 | 2.58 | None |
| 445371 | `overload` | 17,907 | 0.542 | 1.99 | None |
| 445371 | `field` | 18,907 | 0.417 | 5.45 | 1 `slow_reroute` |
| 445371 | `coding` | 3,924 | 0.962; 100% decoded at 35% symbol loss | 0.64 | None |
| 671977 | `mesh` | 14,375 | 0.802 | 1.99 | None |
| 671977 | `storage` | 13,251 | 0.693 | 7.99 | 20 `slow_reroute` |
| 671977 | `overload` | 19,156 | 0.456 | 2.70 | None |
| 671977 | `field` | 17,259 | 0.430 | 1.99 | 3 `out_of_order` |
| 671977 | `coding` | 3,430 | 0.852; 94.6% decoded at 33% symbol loss | 0.91 | 1 `undecoded` |

Simulated `overload` seeds 967214 to 967237 all passed `check`, with a longest freeze of 3.7 s.

| finding | cause | evidence |
| --- | --- | --- |
| `out_of_order`: `watch --stream best` went back 0.2 s at one switch to the substream | The product. `Playout::find_restart` compares the two streams' capture times without a margin. Each stream stayed in order. | The main stream was dated 0.24 s early, and the substream 0.03 s late. A margin of 400 ms would cover that, and was not tried. |
| `slow_reroute` in both runs | The audit, [as before](#repeat-after-the-fix-of-wrong_date): its viewer leaves an isolated gateway even if no other answers. | One gateway and two archive nodes were down, for the last 2.3 s of the freeze in `field` and for all of it in `storage`. The recording viewers kept getting blocks, and their longest freezes were 2.5 and 2.7 s. |
| `undecoded`: 36 of 662 blocks | The audit counts shed blocks as sent. The shedding was probably the host's doing, and was not traced. | One camera shed all 36, and every block that was sent decoded. No camera's symbol loss was within promise 4's 30%. The seed simulates at a live ratio of 0.999. |

The review covered the changes since `e2aa1ce`; those after `5454e25` were only read, and `router.cpp` only in part.

- **`f8f64f7`: early expiry can sustain itself.** Any expiry extends the backlog by 3 s, which exceeds a GOP. Sixteen cameras
  without substreams and with simultaneous keyframes need 24 Mbit/s, and deliver every block on a line of 28. From 10 to 50 s
  after one pause of 1.5 s, they deliver 320 of 1,280. The former 600 ms rule recovers, as does a line of 32 Mbit/s or a keyframe
  spread of 100 ms. Setting `expiry_time_` only for a dropped keyframe block recovers too, and passes the 13 tests of slow
  connections. That fix is not in `b64681a`.
- Sixty random schedules of a client's pauses and rates gave no stale live video, and no unreported gap in the main stream. By
  the code, no queue entry waits much over 2 s.
- `170a912` and `54a7412`: duplicates did not grow without bound. On four simulated chains with slow or throttled relays, one
  run each, spurious resends rose from 9 or 10% of forwarded frames to 15%. With 450 µs of CPU time per frame, the live ratio
  fell from 0.996 to 0.950. Late urgent packets on a sole link now repeat without a token, which is the probable cause.

### Repeat on `9763e86`

A model that wrote none of the product first checked the two diagnoses that blame the audit against their records. Both hold.

- The audit's viewers now leave an isolated gateway only while another answers `/readyz`, which matches the client library's
  rule. No limit changed. Nobody else has reviewed this change.
- Promise 4's check still counts shed blocks as sent, since exempting them would let a camera pass by shedding.

Each run was made once, at most five side by side, and none warned of an overloaded host. `ridgeline check` passed all eight.
**One had a finding, which is the product's and is not fixed in `9763e86`.**

| seed | profile | blocks checked | live ratio | longest freeze, s | findings |
| --- | --- | --- | --- | --- | --- |
| 251808, new | `mesh` | 15,584 | 0.994 | 0.11 | None |
| 251808 | `storage` | 12,266 | 0.827 | 2.05 | None |
| 251808 | `overload` | 18,465 | 0.571 | 1.99 | None |
| 251808 | `field` | 13,390 | 0.697 | 2.02 | None |
| 251808 | `coding` | 4,050 | 0.990; 100% decoded at 27% symbol loss | 0.66 | None |
| 671977 | `storage` | 12,225 | 0.886 | 4.26 | 24 `wrong_date` |
| 671977 | `field` | 18,193 | 0.485 | 2.01 | None |
| 671977 | `coding` | 4,108 | 0.990; 100% decoded at 29% symbol loss | 0.66 | None |

**`wrong_date`: 10.5 s of one camera's footage is archived 1.2 s early**, and a substream block is 1.5 s early. The node was paused
for 8 s between `PLAY` and the first frame. Both streams reconnected 10.5 s after their first frame was sent, which was 4 s after
the pause and before the assumed delay could be refuted. By the code, `SourceClock::check_progress` counts its timeout from the
arrival time that `RtpStream::backdate_first_packet` has moved back, so it can expire during the hold.

The review covered `a2aab61` and `9763e86`, and found no defect in the second.

- **The fallback's margin of 400 ms does not cover every skew.** In three records of `b64681a`, the substream was dated over 0.4 s
  later than the main stream in 22 of 8,984 blocks, by up to 0.65 s. A fallback then could go back 0.2 s. No run showed that.
- The margin can lengthen a freeze by one substream GOP. Both changed tests expect that, and still compare exact frames.
- **`TransportStreamCarriesTheChosenStream` now depends on scheduling.** The keyframe that it expects to be skipped is 333 ms of
  real time after the main stream's end. It passed 15 of 15 runs, but failed 3 of 4 with its process paused for 200 ms every 700 ms.
  `3df3c31` restores the former expectation after a longer gap, and passed 6 of 6 with those pauses.

### Repeat on `b211c6b`

Each run was made once, all six side by side, with the audit unchanged. **None had a finding.**

| seed | profile | blocks checked | live ratio | longest freeze, s | largest date error, s |
| --- | --- | --- | --- | --- | --- |
| 671977 | `storage` | 12,280 | 0.887 | 2.37 | 0.77 |
| 112370, new | `mesh` | 15,174 | 0.996 | 0.09 | 0.38 |
| 112370 | `storage` | 13,861 | 0.882 | 2.35 | 0.38 |
| 112370 | `overload` | 17,527 | 0.668 | 2.13 | 0.38 |
| 112370 | `field` | 14,830 | 0.750 | 3.37 | 0.38 |
| 112370 | `coding` | 4,608 | 0.990; 100% decoded at 28% symbol loss | 0.69 | 0.35 |

A seed does not fix whether the pause precedes the first frame, so `RtpStream` was also tested with chosen arrival times, before
and after the fix. Of ten slow starts with one pause of 3 to 20 s, eight were dated over 1 s early before, and none is now.
The review added 600 random sessions of 60 s, with stalls, slow connections and pauses.

- **Repeated pauses extend the hold without a time limit. This is not fixed.** Each pause of over 2 s restarts it, and a shrinking
  backlog prevents the reconnection, so only the 16 MiB limit remains. A 5.9 s stall that drained at 1.05 times real time, with a
  pause of 6.9 s every 12.2 s, was held for the whole session. The longest hold was 14.8 s before. Held frames are not yet saved.
- Reconnections are postponed, by up to 44 s with repeated pauses. The timeout restarts only once, and every connection slower than
  real time that reconnected before still does.
- **Repeated pauses still misdate a slow start.** With 2.1 s every 4 s, 370 frames were over 1 s early, against 317 before.
- No session showed more old video as live. The same 18 do before and after, with ages understated by up to 6.6 s. All have
  [the known limit](ingest.md): a stall before the first frame, then a rate within 4% of real time.
- `dc97226` was only read, and no defect was found. Its interval is 10 to 100 ms, and never longer than before.

The hold now restarts only once. That fix had no further review. Its author ran the unchanged audit on it: every profile on the
new seed 282420, with no finding.
