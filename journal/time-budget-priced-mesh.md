# Where the time goes after the mesh's redesign

`ridgeline time-budget` after `simulate` on 33b253e, one run each: `valley` on seed 991666, and `state` on its own. CPU and disks
take no time there. [The first tables](time-budget.md) are of 0.8.0's mesh.

**The valley still waits for resends.** Its latency has not changed: a packet spends 42 of its 72 ms in nodes, on radios that
are 93% idle. Airtime fell from 1.36 to 1.28 of the floor.

**The state's tail is still imbalance.** The worst 1% rose only from 0.73 to 0.77, although the worst camera rose from 0.16 to 0.68
because shortage is now shared. Last hops still idle 42% of the time, while the ten busiest radios are at 95 to 98%. Four of the ten last
cameras are marked as crossing throttled relays. Frames became slower, 193 against 143 ms at p50, and a packet waits 92 ms in nodes.
The limit is that of the start, before the surge and the throttle, so the share of it that the throttled area needs is
unknown. Compute that first. One gateway still sends 14.6 Gbit/s, since this scenario has no viewer gateways.

**In real time** ([the runs](#the-valley-against-080)), the steady runs were faster than 0.8.0's, and cameras sent
1.01 times their video instead of 1.21 to 1.28. Relays take as much CPU time as before. The one run that lost 52 CPU seconds shed
10% of its video, where 0.8.0 shed none with 37 lost. `slow_cpu` is worse too: 0.969 viewable against 0.985. So a CPU shortage
probably reads as congestion; that was not traced. An earlier comparison, on b70b9c6, lost half of its CPU time to other guests, and
neither version showed any main video in any of its six runs.

### `valley`: result and limit

| figure | measured | limit | note |
| --- | --- | --- | --- |
| frame latency p50, ms | 74 | 21 | the fastest path without loss or queues, the frame's serialization once, and 1 ms of wire |
| frame latency p99, ms | 153 | 32 | the fastest path without loss or queues, the frame's serialization once, and 1 ms of wire |
| video, Mbit/s | 601 | 1873 | the limit is the linear program's. The gateways received 712 of main stream, 7 of substream and 0 of backfill, with headers and duplicates |
| viewable; worst 1% of cameras | 1.0000; 1.0000 | 1; 1 |  |

### `valley`: phases

| phase, ms | p50 | p99 | cameras' p99: half | 90% | last |
| --- | --- | --- | --- | --- | --- |
| last frame to decoded | 86 | 218 | 154 | 234 | 319 |
| decoded to released | 0 | 0 | 0 | 0 | 0 |
| released to viewer | 1 | 1 | 1 | 1 | 2 |
| decoded to saved | 8 | 12 | 12 | 12 | 13 |
| frame to viewer | 74 | 153 | 147 | 194 | 632 |

### `valley`: the mean packet of the main stream

| hops | in nodes, until sent or resent, ms | in radio queues, ms | airtime and hop delay, ms |
| --- | --- | --- | --- |
| 10.5 | 41.6 | 7.1 | 22.9 |

### `valley`: what the machines did

| % of the time: mean (max) | nodes | computing | waiting for cpu | waiting for disk | radio sending | radio receiving | radio deferring | wired Mbit/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| relay | 2000 | 0 | 0 | 0 | 7.2 (74.6) | 0 | 0 | 0 |
| camera | 400 | 0 | 0 | 0 | 3.6 (7.9) | 0 | 0 | 0 |
| gateway | 2 | 0 | 0 | 0 | 15.4 (15.4) | 0 | 0 | 1643.4 (1707.4) |
| archive | 3 | 0 | 0 | 0 | 0 | 0 | 0 | 401.2 (404.9) |
| viewer | 70 | 0 | 0 | 0 | 0 | 0 | 0 | 0.0 (0.1) |

### `valley`: airtime

| % of the time | busiest (10 radios) | last hop (42 radios) | gateway (2 radios) | all (2402 radios) |
| --- | --- | --- | --- | --- |
| busy: min, median, max | 64, 68, 75 | 2, 50, 75 | 15, 15, 15 | 0, 3, 75 |
| main stream | 55.5 | 34.9 | 0.0 | 5.1 |
| substream | 0.7 | 0.3 | 0.0 | 0.0 |
| control packets | 0.2 | 0.2 | 1.2 | 0.0 |
| lost in fades | 6.6 | 3.8 | 0.1 | 0.7 |
| lost at random | 3.8 | 2.5 | 0.0 | 0.5 |
| acks | 1.8 | 1.2 | 7.4 | 0.2 |
| probes | 0.1 | 0.1 | 0.2 | 0.1 |
| other frames | 0.7 | 0.5 | 6.4 | 0.1 |
| idle | 30.7 | 56.6 | 84.6 | 93.4 |

### `valley`: why the last cameras were last

| camera | Mbit/s | hops | slowest link, Mbit/s | viewable | to decoded p99, ms | undelivered blocks | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| median | 1.4 | 9 | 60.0 |  |  |  |  |
| 286 | 1.0 | 11 | 60.0 | 1.000 | 319 |  | waiting for airtime (relay:1263 was 75% busy for 60 s) |
| 365 | 1.3 | 13 | 60.0 | 1.000 | 317 |  | waiting for airtime (relay:1263 was 75% busy for 60 s); longer route |
| 162 | 1.3 | 13 | 60.0 | 1.000 | 309 |  | waiting for airtime (relay:1263 was 75% busy for 60 s); longer route |
| 343 | 1.8 | 13 | 60.0 | 1.000 | 300 |  | waiting for airtime (relay:682 was 60% busy for 58 s); longer route |
| 118 | 1.3 | 11 | 60.0 | 1.000 | 298 |  | waiting for airtime (relay:1263 was 75% busy for 60 s) |
| 72 | 1.4 | 13 | 60.0 | 1.000 | 297 |  | waiting for airtime (relay:1263 was 75% busy for 60 s); longer route |
| 182 | 2.4 | 15 | 60.0 | 1.000 | 284 |  | waiting for airtime (relay:807 was 68% busy for 60 s); longer route; higher bitrate |
| 105 | 1.9 | 14 | 60.0 | 1.000 | 270 |  | waiting for airtime (relay:807 was 68% busy for 60 s); longer route; higher bitrate |
| 97 | 2.3 | 10 | 60.0 | 1.000 | 270 |  | waiting for airtime (relay:1263 was 75% busy for 60 s); higher bitrate |
| 342 | 2.9 | 13 | 60.0 | 1.000 | 268 |  | waiting for airtime (relay:807 was 68% busy for 60 s); longer route; higher bitrate |

### `state`: result and limit

| figure | measured | limit | note |
| --- | --- | --- | --- |
| frame latency p50, ms | 193 | 28 | the fastest path without loss or queues, the frame's serialization once, and 1 ms of wire |
| frame latency p99, ms | 558 | 39 | the fastest path without loss or queues, the frame's serialization once, and 1 ms of wire |
| video, Mbit/s | 7715 | 15936 | the limit is the linear program's. The gateways received 8541 of main stream, 151 of substream and 32 of backfill, with headers and duplicates |
| viewable; worst 1% of cameras | 0.9930; 0.7667 | 1; 1 |  |

### `state`: phases

| phase, ms | p50 | p99 | cameras' p99: half | 90% | last |
| --- | --- | --- | --- | --- | --- |
| last frame to decoded | 155 | 825 | 322 | 803 | 2224 |
| decoded to released | 0 | 0 | 0 | 0 | 0 |
| released to viewer | 1 | 1 | 1 | 2 | 7 |
| decoded to saved | 8 | 12 | 12 | 12 | 14 |
| frame to viewer | 193 | 558 | 331 | 566 | 1059 |

### `state`: the mean packet of the main stream

| hops | in nodes, until sent or resent, ms | in radio queues, ms | airtime and hop delay, ms |
| --- | --- | --- | --- |
| 6.5 | 91.7 | 11.7 | 23.8 |

### `state`: what the machines did

| % of the time: mean (max) | nodes | computing | waiting for cpu | waiting for disk | radio sending | radio receiving | radio deferring | wired Mbit/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| relay | 6000 | 0 | 0 | 0 | 10.9 (97.5) | 0 | 0 | 0 |
| camera | 2500 | 0 | 0 | 0 | 4.7 (27.7) | 0 | 0 | 0 |
| gateway | 21 | 0 | 0 | 0 | 1.8 (2.4) | 0 | 0 | 2816.4 (14618.9) |
| archive | 21 | 0 | 0 | 0 | 0 | 0 | 0 | 739.1 (932.9) |
| viewer | 472 | 0 | 0 | 0 | 0 | 0 | 0 | 0.0 (0.9) |

### `state`: airtime

| % of the time | busiest (10 radios) | last hop (233 radios) | gateway (21 radios) | all (8521 radios) |
| --- | --- | --- | --- | --- |
| busy: min, median, max | 95, 95, 98 | 3, 57, 96 | 1, 2, 2 | 0, 4, 98 |
| main stream | 74.5 | 45.4 | 0.0 | 7.0 |
| substream | 1.0 | 0.8 | 0.0 | 0.1 |
| backfill | 0.3 | 0.2 | 0.0 | 0.0 |
| control packets | 0.2 | 0.1 | 0.6 | 0.0 |
| lost in fades | 11.9 | 7.0 | 0.1 | 1.1 |
| lost at random | 6.9 | 3.6 | 0.0 | 0.6 |
| acks | 0.7 | 0.5 | 0.8 | 0.1 |
| probes | 0.1 | 0.1 | 0.2 | 0.0 |
| other frames | 0.1 | 0.1 | 0.3 | 0.0 |
| idle | 4.3 | 42.2 | 98.2 | 90.9 |

### `state`: why the last cameras were last

| camera | Mbit/s | hops | slowest link, Mbit/s | viewable | to decoded p99, ms | undelivered blocks | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| median | 2.7 | 5 | 95.0 |  |  |  |  |
| 1247 | 3.4 | 7 | 95.0 | 0.677 | 1525 | 1 lost after decoding, 2 never decoded, 2 overtaken, 9 shed | waiting for airtime (relay:858 was 96% busy for 11 s); longer route |
| 2428 | 2.5 | 4 | 95.0 | 0.690 | 1188 | 4 never decoded, 10 shed | waiting for airtime (relay:842 was 97% busy for 14 s) |
| 445 | 2.0 | 5 | 95.0 | 0.700 | 1150 | 4 never decoded, 9 shed | fault (throttle relay:765, throttle relay:856); waiting for airtime (relay:858 was 96% busy for 20 s) |
| 1692 | 1.2 | 7 | 95.0 | 0.700 | 741 | 4 never decoded, 9 shed | waiting for airtime (relay:858 was 96% busy for 20 s); longer route |
| 2306 | 2.0 | 7 | 95.0 | 0.700 | 703 | 6 never decoded, 8 shed | waiting for airtime (relay:858 was 96% busy for 20 s); longer route |
| 2192 | 4.0 | 5 | 95.0 | 0.717 | 1416 | 4 never decoded, 9 shed | waiting for airtime (relay:765 was 93% busy for 20 s); higher bitrate |
| 1673 | 6.4 | 5 | 95.0 | 0.717 | 1522 | 2 never decoded, 7 shed | fault (throttle relay:765, throttle relay:950); waiting for airtime (relay:858 was 96% busy for 13 s); higher bitrate |
| 1988 | 1.7 | 4 | 95.0 | 0.727 | 1246 | 4 never decoded, 7 shed | fault (throttle relay:765, throttle relay:856); waiting for airtime (relay:858 was 96% busy for 20 s) |
| 594 | 1.9 | 3 | 95.0 | 0.727 | 1068 | 4 never decoded, 7 shed | fault (throttle relay:765, throttle relay:950); waiting for airtime (relay:858 was 96% busy for 20 s) |
| 1782 | 2.7 | 4 | 95.0 | 0.727 | 1914 | 2 late, 1 never decoded, 7 shed | waiting for airtime (relay:1043 was 95% busy for 20 s) |

## The valley against 0.8.0

`ridgeline up scenarios/valley.toml --seed 9131 --duration-s 15`, alternating on one 32-core AMD EPYC guest, in this order.
The limit for a frame is about 22 ms at p50 and 32 ms at p99.

| version | CPU seconds lost to other guests | viewable; worst 1% | frame p50; p99, ms | airtime | relay cores |
| --- | --- | --- | --- | --- | --- |
| 0.8.0 | 37 | 0.997; 0.87 | 319; 768 | 1.52 | 15.9 |
| 85733d5 | 52 | **0.831; 0.32** | 514; 1,281 | 1.45 | 14.5 |
| 0.8.0 | 23 | 0.997; 0.90 | 313; 884 | 1.63 | 16.5 |
| 85733d5 | 1 | 0.9997; 1 | 166; 514 | 1.26 | 16.6 |
| 0.8.0 | 1 | 0.9993; 1 | 209; 608 | 1.57 | 16.5 |
| 85733d5 | 1 | 0.9998; 1 | 165; 529 | 1.28 | 17.2 |
