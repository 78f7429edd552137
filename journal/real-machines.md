# The valley and the state on real machines

## Questions

One host cannot answer these, because its 32 cores are full with the valley alone, and its processes share a clock, a kernel and a loopback.

1. With priced routing, allocated rates and viewer gateways, does the valley hold on about 19 shared hosts? 0.8.0's worst 1% was 0.40 to 0.91
   there, and decoded to saved took 1.2 to 1.7 s at p99. The targets are 0.99 and 100 ms, in three runs of three.
2. Does the archive lose a saved block when hosts really lose their unsynced writes, with capped disks?
3. Once the valley holds: does `state` run at full size, and without a violation when a gateway's host and an archive host lose power?

## The valley, first series

Commit cb9096e on 20 shared guests with 140 cores: a coordinator, two radio gateways, two viewer gateways, three archive nodes, four
hosts of viewers and eight of relays and cameras. Their network is a tunnel that uses their cores, and their processors differ by up to a factor of 2.
Each run measured 40 s, and the last 60 s. No run had a violation.

| seed | viewable; worst 1% | frame p50; p99, ms | decoded to saved p99, ms | highest steal time of a relay host; of a gateway's |
| --- | --- | --- | --- | --- |
| 8101 | 0.965; **0.71** | 148; 1,047 | 75 | 24%; 27% |
| 8102 | 0.974; **0.81** | 179; 1,070 | **461** | 30%; 49% |
| 8103 | 0.944; **0.66** | 188; 1,163 | **160** | 36%; 22% |
| 8104: a radio gateway's host and an archive host lose power for 15 s | 0.892; **0.69** | 189; 1,325 | **348** | |

Steal time comes in episodes of 5 to 30 s, on one host at a time. Second by second, the losses follow it:

| cause | evidence |
| --- | --- |
| **A relay host with over about 35% steal time.** A host holds whole routes, so every hop waits. The mesh [multiplied those waits](cpu-shortage.md#a-late-wake-up-is-no-shortage) and shed. | Of 3,222 undelivered blocks in the first three runs, 2,087 were shed, 356 overtaken, 202 never decoded and 128 late. In 8103, shedding on one gateway's side rose from 0 to 113 blocks a second within 2 s of a rise of one host's steal time from 17 to 45%. |
| **A radio gateway's host with 55 to 66%.** Saving lagged, so it limited its viewers, which were the viewer gateways. | 8102 lost 374 blocks after decoding, and its gateways skipped 371. One logged the limit. |
| **Saving** crosses a gateway's host and two archive hosts. | In 8103 its p99 per second was 22 to 74 ms on the side of a quiet gateway with quiet archive hosts, and 92 to 295 ms while the gateway's host had over 50% steal time. |

Viewers' hosts had up to 70% steal time without any loss. No kernel dropped a packet.

## The valley, second series

Commit 555e45d, on the same layout and seeds. Relay hosts had up to 29 to 36% steal time over a run, as before. No run had a violation.

| seed | viewable; worst 1% | frame p50; p99, ms | decoded to saved p99, ms |
| --- | --- | --- | --- |
| 8101 | 0.9998; 1 | 102; 334 | 43 |
| 8102 | 0.983; **0.84** | 115; 1,109 | 63 |
| 8103 | 0.9998; 1 | 110; 427 | 53 |

Steal time of 35 to 50% now costs no video. In 8102, one relay host had 69 to 74% for 3 s, and later another 52 to 63% for 7 s. That leaves
2 to 4 of 8 cores, and its nodes need about 3, so the shortage was real. Of 499 undelivered blocks, 365 were shed, for up to 7 s after
an onset. Routes cannot avoid such a host, because it holds a whole sector.

## The valley, third series

Commit 5547627, on the same layout and the seeds 8301 to 8303. All three runs were fully viewable and saved, without a violation. A frame took 100, 94 and 106 ms at p50,
and 231, 208 and 252 ms at p99; decoded to saved took 20 to 21 ms at p99. **These hosts were quiet**, with at most 3% steal time on relays and gateways, so the series
does not show that the second one's miss is cured.

## The state

`state` ran at full size three times, and **missed by far**. As written, one gateway would send 14.6 Gbit/s, which no such host can, so viewer gateways were
added. Each of the 21 radio gateways, viewer gateways and 21 archive nodes had a host of its own. No saved block was lost, and no picture was wrong or late.

| | 0fa8bd4 | ac613dc |
| --- | --- | --- |
| Hosts; cores; viewer gateways; hosts of relays and cameras | 119; 788; 16; 40 | 137; 892; 32; 32 |
| Steal time: mean; highest; hosts over 35% | 17%; 62%; 17 | 20%; 58%; 27 |
| Viewable; worst 1% | **0.41; 0** | **0.56; 0** |
| Saved when the run ended | 0.93 | 0.80 |
| Violations | 1,093 `slow_reroute` | 278 `slow_reroute`, 9 `unreported_missing` |
| Of about 101,000 blocks: lost after decoding; shed; never decoded | 50,509; 6,805; 866 | 20,791; 18,916; 2,347 |
| Frame to viewer p50; p99, ms (limit 27; 40) | 657; 1,699 | 495; 1,586 |
| Last frame to decoded, ms: p50; the cameras' p99 at half, 90% and last | 202; 476, 1,458, 2,812 | 277; 945, 1,867, 3,161 |
| Released to viewer, the same | 262; 1,039, 1,286, 1,483 | 63; 588, 1,026, 1,363 |
| Decoded to saved, the same | 75; 231, 524, 4,559 | 63; 218, 609, 6,246 |
| Computing; waiting for a CPU, % of a core: relay | 1.2; 8.9 | 1.3; 18.0 |
| Gateway | 121; 41 | 123; 44 |
| Archive node (and a third of the time for its disk) | 67; 57 | 73; 59 |
| Cameras turned away; gateways that limited their viewers, at the end | 596; 10 | 1,719; 6 |

The machines mostly waited, and the wired side turned a few slow hosts into a failure of all:

1. **One slow peer counted as a slow link.** A radio gateway feeds every viewer gateway, and took the longest of their queues for its own. It then held back the
   archive's direct copies, saw saving lag, and turned cameras away. 12 of 21 gateways logged lines such as "the wired link saves 353.5 of 345.8 Mbit/s". The cameras
   crowded into other districts, which probably explains much of the shedding. Now peers that carry half of the bytes must be delayed. With one of three viewer gateways
   at 8 or 12 Mbit/s, a test turned away 12 of 12 cameras before, and none after. The third run has this fix.
2. **A slow viewer gateway keeps its share of the cameras.** It distributes them to all others, so its delay reaches every dispatcher. In the second run, six viewer gateways
   had over 35% steal time, and gateways found a peer unreachable 308 times, 88 of them the same one. It should hand its cameras on. Not fixed.
3. **In the first run, viewer gateways were full:** each sent 3 to 4 Gbit/s through its host's tunnel. Whether the gateway's thread or the tunnel was the limit is unknown.
4. A viewer gateway whose saving lags cuts its viewers to 15% as a trial, also if its CPU is the cause. That happened 12 times in the second run.

**The third run**, on 4d8f70e and the second one's layout, had 19% steal time in the mean, and 20 hosts over 35%. Gateways turned away 108 cameras instead of 1,719,
and yet it was no better: **0.53 viewable, and 0 for the worst 1%**, with 486 `slow_reroute` and no other violation. It lost 27,555 blocks after decoding, and shed 15,184.
So the guess in point 1 was wrong: moved cameras did not cause the shedding. A packet spent 193 ms in nodes, as in the second run, against 126 ms in the first, which had 40 hosts
of relays and cameras instead of 32. Relays waited for a CPU for 19% of the time, against 9%. The shedding is therefore probably a real shortage on those hosts.
11 gateways were limiting their viewers at the end, which makes points 2 and 4 the next work. Both should first be reproduced in `simulate`, with slow viewer gateways.

The fix of point 1 weights peers by acknowledged bytes. A short link that delays only its largest flow then shows only in the archive's queue.

The 9 `unreported_missing` were not traced, since the history was too large to keep. The run with a power loss waits until the run without one holds.

## The state, second series

The question: now that slow viewer gateways hand on their cameras and viewers, does `state` hold on hosts with real steal time? `simulate` models that only
as pauses. Relays and cameras get 48 hosts, so that their shortage does not hide the answer.

A second cluster asks whether the losses between viewer gateways and viewers end once the hosts' network has room: 48 viewer gateways and 56 hosts of viewers.

| `state`, one run each | 7fe8c76 | f85ef33 | dfd495d, with a power loss |
| --- | --- | --- | --- |
| Hosts; cores; viewer gateways; hosts of viewers | 153; 978; 32; 30 | 195; 1,018; 48; 56 | the same |
| Steal time: mean; highest; hosts over 35% | 9%; 69%; 5 | 13%; 69%; 18 | 24%; 67%; 58 |
| Viewable; worst 1% (target 0.99) | 0.783; **0.23** | 0.911; **0.08** | 0.688; **0** |
| Saved when the run ended | 0.990 | 0.959 | 0.810 |
| Of about 100,000 blocks: lost after decoding; shed; never decoded | 18,040; 1,038; 440 | 2,749; 3,665; 949 | 6,674; 19,047; 1,977 |
| `slow_reroute`; `understated_age`; `unreported_missing` | 57; 0; 0 | 63; 2; 0 | 93; 1; 8 |
| Frame to viewer p50; p99, ms (limit 28; 40) | 439; 1,522 | 306; 1,257 | 571; 1,625 |
| Last frame to decoded, ms: p50; the cameras' p99 at half, 90% and last | 199; 426, 1,339, 2,933 | 214; 471, 1,450, 2,888 | 281; 885, 1,825, 3,325 |
| Released to viewer, the same | 146; 944, 1,220, 1,452 | 19; 153, 606, 1,333 | 40; 429, 936, 1,413 |
| Decoded to saved, the same | 67; 254, 397, 1,610 | 42; 168, 410, 1,282 | 93; 335, 1,859, 30,638 |
| The mean packet: in nodes; in radio queues; on the air, ms | 117; 15; 25 | 135; 17; 26 | 181; 21; 26 |
| Computing; waiting for a CPU, % of a core: relay | 1.5; 8.4 | 1.4; 12.5 | 1.3; 17.7 |
| Gateway | 127; 35 | 99; 44 | 103; 69 |
| Archive node; and for its disk | 73; 48; 69 | 75; 64; 81 | 64; 67; 96 |

The limit for the video is 15.9 Gbit/s, and the load 7.7. The layout and the code both changed between the first two runs, so neither's gain is known by itself.

- **The wired side no longer dominates.** In the second run, losses after decoding fell to a sixth, and the median from release to viewer to 19 ms.
- **The last cameras are last because their relays wait for a CPU.** Two hosts of relays had 52 and 69% steal time, and each runs a 48th of all relays and cameras, with whole routes.
  All ten worst cameras waited for a CPU, and shedding was their largest loss. One such host exceeds the worst 1% by itself, so the target needs hosts without such steal time.
  Those hosts had 6 cores instead of 8. The allocation [takes that wait for congestion](gateway-moves.md), which also costs the valley on 20 cores.

**The power loss** hit a radio gateway's host and an archive host 7 s into the measurement, for 9 s. The viewable ratio was 0.75 at the start and 0.63 before the loss, and at least 0.62 after it,
so steal time hides its cost. Both nodes rejoined, and nothing was corrupt, late or saved without a quorum. **The run does not show "no violation".**

Its report has 3,483 `saved_lost`, which the test bed caused. The coordinator gave up on seven hosts of viewers while it collected histories, and with them on part of the read-back. Of 182,931 saved blocks,
its files lacked 3,538, and those hosts' own files had 3,517 of them. The other 21 belong to cameras that were read in the read-back's first 1.1 s, while blocks were still being saved, and the check excuses 55 blocks.
[See below](#the-violations-traced).

Three further runs did not start: two met processes of the previous run on the same ports, and one needed more disk space for its drain. The three clusters took about 370 core-hours.

## The violations, traced

From the second series' reports and from local runs. None of the changes has run at full size.

### `understated_age`: the test bed's recorder

The hosts' clocks were within 4 ms, so they do not explain 113 to 150 ms. The client gives an application an age together with its `now`. The recorder dropped that `now`, wrote
its pending lines, and read the clock again. In the one case whose history survives, a block's last frame and the block got ages 0.5 ms apart, and were recorded 218 ms apart.
As of its `now`, that age was 67 ms too high.

| `up`, 8 cameras, 40 s, about 14,500 ages a run | `understated_age` | largest true less stated age, ms |
| --- | --- | --- |
| Gateways, relays and cameras stall for 10 to 40% of the time, by up to 300 ms | 0 | -2.5 |
| Viewers too, by SIGSTOP for 200 ms at a time; two runs | 3; 9 | 398; 414 |
| The same, with the age advanced from `now` to the line's time | 0; 0 | -4.5; -4.6 |

The check is unchanged, and so is each line's time. A viewer that stalls for over 40 ms between the client's test of the age and its own use can therefore still be `late`:
once in two of those four runs. Reading the path for other stale times found [bug 555](bugs/bug-555-stall-before-a-socket-read-understates-ages.md) in the product.

### `saved_lost`: the read-back's order

- **The read-back could precede a save, but that gives no violation.** It began at the end of the drain, and the check excuses whatever is saved later. On three local hosts with a stalling
  gateway and archive node, 0, 1 and 5 saved blocks were not read back. They were saved 142 to 210 ms after the drain, and no run had a `saved_lost`.
- **The 21 blocks fit that.** 19 follow the last block that was read of their camera, and were captured around the end of the drain; two are the 7th block of a camera with unsaved neighbors, so probably backfill.
  All 16 cameras are among the first 8 of the 50 that their process read. So they were probably among the 55 excused blocks, not among the 3,483 violations. Their times of saving are lost, so for that run this remains an inference.
- **Now `up` settles first.** The cameras stop, and the read-back starts once no block has been saved for 1 s, or after 30 s. The check judges every block that was saved by then.
  In three such runs, 4, 13 and 21 blocks were saved after the drain, and all were read back and judged.
- **A second fault could give a false `saved_lost`.** A host that had been silent for 2 s counted as having finished its read-back. Stopping a viewers' host for a few seconds gave 28. The read-back now waits
  for 20 s of silence, as the collection of histories does.

### `slow_reroute`: a recording viewer without CPU time

The check calls any 5 s without a picture at either recording viewer `slow_reroute`; no route was involved. Each process of a recording viewer takes 50 cameras, or 150 Mbit/s, on a host with about eight other viewers.

| run | evidence |
| --- | --- |
| 195 hosts, 63 violations | In all 8 samples, every block was decoded, and one recording viewer had no `slow_connection` while the other had 13 to 16. They belong to two processes, on hosts with 60 and 59% steal time and 3.8 and 3.5 of 4 cores busy. The ten longest freezes all belong to the first, whose gateway had 2%. |
| With the power loss, 93 | The 8 samples belong to four processes, on hosts with 38 to 59% steal time. One also had shed blocks. |
| 153 hosts, 57 | Every block of the 8 samples was decoded. The ten longest freezes belong to four processes. Their hosts were not identified. |

The gateway skipped what those viewers could not read, and they were told so. The violations stand, since the check cannot know that a viewer's host is at fault. A run without them needs viewers' hosts with spare cores.

## The last series

Two questions remain that one host cannot answer, both on 0.9.0's code. Does the valley hold in three runs of three, now that a pause is not taken for a CPU shortage?
And with that change, the corrected read-back and spare cores for viewers, does `state` reach 0.99 for its worst 1%, and survive a power loss without a violation?

The valley's result raised a third: did the rule for pauses make a really saturated host worse? Only alternating runs on the same hosts can tell.

The coordinator's files of the two `state` runs were lost when the hosts were returned, so one more run must say where the time goes, and whether the power loss causes its `slow_reroute`.
