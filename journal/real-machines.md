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

From the second series' reports and from local runs. [The last series](#the-last-series) ran these changes at full size.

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

The programs are those of 6e105b88. Steal time is over each host's busiest seconds.

### The valley

The layout of the first series, and 40 s. No run had a violation.

| seed | viewable; worst 1% | frame p50; p99, ms | decoded to saved p99, ms | steal time: mean; highest |
| --- | --- | --- | --- | --- |
| 8401 | 0.973; **0.80** | 110; 1,154 | 80 | 12%; 34% |
| 8402 | 1; 1 | 101; 481 | 90 | 10%; 22% |
| 8403 | 0.890; **0.60** | 141; 1,479 | 49 | 11%; 40% |

**What stands in the way is one saturated host.** In both bad runs, the losses coincide with 40 to 62% steal time on the same host of relays, which was then idle for about 10% of the time.
Outside those episodes and their recovery, every second was fully viewable. Blocks were mostly late or never decoded rather than shed, as in bug 525: of 8403's 2,372, 742 were shed.
Another host had 52 to 58% steal time for 7 s in 8402 without a loss. So the target needs relays that take less CPU time, or hosts that keep theirs.

### The rule for pauses

Pairs of 20 s on 20 other hosts, in alternating order. One host of relays was confined to fewer cores. No run had a violation.

| seed; that host's cores | 7203472f: viewable; worst 1%; highest steal time of a relay host | 6e105b88 |
| --- | --- | --- |
| 8411; 3 | 1; 1; 18% | 1; 1; 46% |
| 8412; 3 | 1; 1; 40% | 0.993; 0.87; 38% |
| 8413; 4 | 0.992; 0.88; 45% | 0.999; 0.97; 36% |
| 8414; 4 | 1; 1; 32% | 1; 1; 50% |
| 8415; 8 | 0.923; 0.50; 58% | 0.966; 0.70; 45% |

**The experiment shows neither a gain nor a loss.** The confinement saturated nothing, since the worst pair had none, and steal time differed more than the versions did. The rule stays for its gain in `simulate`.

### The state

195 hosts with 1,226 cores: 6 for each gateway and each host of viewers, and 8 for each of the 48 hosts of relays. The first two runs shared their hosts. The power loss hit the fire's radio gateway
and an archive node, 6 s into the measurement and for 10 to 13 s.

| one run each | no fault | power loss | power loss, other hosts |
| --- | --- | --- | --- |
| Steal time: mean; highest; hosts over 35% | 12%; 57%; 12 | 12%; 64%; 15 | 30%; 65%; 75 |
| Viewable; worst 1% | 0.923; **0.41** | 0.876; 0.23 | 0.360; 0 |
| Saved when the run ended | 0.976 | 0.980 | 0.824 |
| Frame p50; p99, ms | 352; 1,407 | 369; 1,427 | 670; 1,717 |
| Violations | none | **97** `slow_reroute` | **2,400** `slow_reroute`, 1 `never_saved` |

- **No saved block was lost, no age understated and no gap unreported**, with either power loss. The run without a fault is the first at this size without a violation.
- The 97 `slow_reroute` are untraced, since only that run's summary survives. The first precedes the power loss.
- **The third run collapsed** ([bug 565](bugs/bug-565-viewer-gateways-collapse-on-starved-hosts.md)), so it does not explain them either. Its tables follow. Gateways waited for a CPU nearly as long as they computed,
  a packet spent 238 ms in nodes against 84 in `simulate`, and all ten last cameras waited for a CPU.

The four clusters took about 410 core-hours, of which 150 repeated the run whose files were lost.

### The third run: result and limit

| figure | measured | limit | note |
| --- | --- | --- | --- |
| frame latency p50, ms | 670 | 24 | the fastest path without loss or queues, the frame's serialization once, and 1 ms of wire |
| frame latency p99, ms | 1717 | 36 | the fastest path without loss or queues, the frame's serialization once, and 1 ms of wire |
| video, Mbit/s | 7714 | 15936 | the limit is the linear program's. The gateways received 7325 of main stream, 311 of substream and 179 of backfill, with headers and duplicates |
| viewable; worst 1% of cameras | 0.3603; 0.0000 | 1; 1 |  |

### The third run: phases

| phase, ms | p50 | p99 | cameras' p99: half | 90% | last |
| --- | --- | --- | --- | --- | --- |
| last frame to decoded | 383 | 1809 | 1215 | 2085 | 3184 |
| decoded to released | 0 | 0 | 0 | 0 | 259 |
| released to viewer | 116 | 1040 | 799 | 1141 | 1479 |
| decoded to saved | 142 | 867 | 487 | 922 | 7068 |
| frame to viewer | 670 | 1717 | 1632 | 1787 | 1926 |

### The third run: the mean packet of the main stream

| hops | in nodes, until sent or resent, ms | in radio queues, ms | airtime and hop delay, ms |
| --- | --- | --- | --- |
| 8.5 | 238.1 | 26.5 | 31.0 |

### The third run: what the machines did

| % of the time: mean (max) | nodes | computing | waiting for cpu | waiting for disk | radio sending | radio receiving | radio deferring | wired Mbit/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| relay | 6000 | 1.7 (8.2) | 18.2 (61.7) | 0 | 13.7 (98.3) | 0 | 0 | 0 |
| camera | 2500 | 1.2 (3.2) | 10.8 (52.1) | 0.8 (22.9) | 4.3 (21.3) | 0 | 0 | 0 |
| gateway | 68 | 132.0 (172.7) | 120.9 (211.3) | 5.3 (15.3) | 0.5 (2.5) | 0 | 0 | 1192.3 (2364.2) |
| archive | 20 | 72.2 (95.5) | 80.1 (136.3) | 97.9 (155.2) | 0 | 0 | 0 | 580.5 (931.3) |
| viewer | 570 | 9.6 (18.2) | 8.9 (27.2) | 0 | 0 | 0 | 0 | 0 |

### The third run: airtime

| % of the time | busiest (10 radios) | last hop (233 radios) | gateway (20 radios) | all (8520 radios) |
| --- | --- | --- | --- | --- |
| busy: min, median, max | 89, 95, 98 | 3, 51, 98 | 1, 2, 2 | 0, 6, 98 |
| main stream | 65.0 | 36.8 | 0.0 | 7.9 |
| substream | 4.1 | 1.6 | 0.0 | 0.4 |
| backfill | 1.4 | 0.9 | 0.0 | 0.2 |
| control packets | 0.2 | 0.1 | 0.7 | 0.0 |
| lost in fades | 16.0 | 7.1 | 0.1 | 1.4 |
| lost at random | 6.9 | 3.1 | 0.0 | 0.7 |
| acks | 0.6 | 0.3 | 0.6 | 0.1 |
| probes | 0.1 | 0.1 | 0.1 | 0.0 |
| other frames | 0.1 | 0.0 | 0.1 | 0.0 |
| idle | 5.7 | 49.9 | 98.3 | 89.1 |

### The third run: why the last cameras were last

| camera | Mbit/s | hops | slowest link, Mbit/s | viewable | to decoded p99, ms | undelivered blocks | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| median | 2.7 | 5 | 95.0 |  |  |  |  |
| 434 | 2.7 | 3 | 95.0 | 0.000 | - | 6 never decoded, 53 shed | waiting for airtime (relay:2162 was 87% busy for 20 s); waiting for cpu |
| 1511 | 2.6 | 7 | 95.0 | 0.000 | - | 58 never decoded, 2 shed | waiting for airtime (relay:2162 was 87% busy for 20 s); waiting for cpu; longer route |
| 1591 | 3.7 | 3 | 95.0 | 0.000 | - | 59 shed | waiting for airtime (relay:2162 was 87% busy for 19 s); waiting for cpu; higher bitrate |
| 1369 | 4.8 | 5 | 95.0 | 0.000 | 3173 | 5 late, 9 lost after decoding, 18 never decoded, 11 shed | fault (throttle relay:672, throttle relay:765); waiting for airtime (relay:659 was 78% busy for 14 s); waiting for cpu; higher bitrate |
| 1767 | 2.0 | 4 | 95.0 | 0.000 | 3051 | 1 late, 2 lost after decoding, 9 never decoded, 30 shed | fault (throttle relay:765, throttle relay:856); waiting for airtime (relay:673 was 66% busy for 16 s); waiting for cpu |
| 1538 | 3.1 | 3 | 95.0 | 0.000 | 2991 | 4 late, 5 lost after decoding, 28 never decoded, 16 shed | waiting for airtime (relay:951 was 79% busy for 18 s); waiting for cpu |
| 557 | 2.3 | 4 | 95.0 | 0.000 | 2800 | 3 late, 9 never decoded, 47 shed | waiting for airtime (relay:2162 was 88% busy for 18 s); waiting for cpu |
| 464 | 1.4 | 6 | 95.0 | 0.000 | 2649 | 3 late, 1 lost after decoding, 41 never decoded, 15 shed | waiting for airtime (relay:2162 was 88% busy for 19 s); waiting for cpu |
| 212 | 1.0 | 6 | 95.0 | 0.000 | 2605 | 5 late, 20 lost after decoding, 19 never decoded, 2 overtaken, 10 shed | waiting for airtime (relay:842 was 86% busy for 18 s); waiting for cpu |
| 1553 | 3.1 | 3 | 95.0 | 0.000 | 2601 | 4 late, 3 lost after decoding, 12 never decoded, 1 overtaken, 22 shed | waiting for airtime (relay:951 was 80% busy for 19 s); waiting for cpu |
