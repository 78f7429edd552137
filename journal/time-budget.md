# Where the time goes

## Problem

The first measurements of 0.8.0 needed a patched emulator, a trace of every symbol and three scripts, and could not be repeated
after a change. Now every report has `time_budget`, and `ridgeline time-budget DIR` prints the tables below.

| option | result |
| --- | --- |
| A trace of each transmission, joined afterwards | It splits a frame's latency by hop, but takes 40 bytes per hop and symbol, and cannot run in `up`. Not adopted. |
| Airtime as node metrics | A process of `up` publishes 240 metrics, and a gateway with 64 sectors would need 896. Not adopted. |
| **Counters per radio and use, in the emulator** | Both runtimes. The product's own parser classifies each frame, so a new format needs no offsets here. That parser took 3% of `link_rates`. |
| A camera's route as its best path | Blocks spread over many paths. It is used only for the hop count, the limit and faults. |
| **A `congested` event for each radio and second above half load** | It names the cameras that really crossed the radio. The check of backfill uses it too. |

The frame limit agrees with the trace's: 22 and 32 ms for the valley, against 23 and 33 ms. In `up`, CPU time and run-queue time
come from the scheduler's statistics. Disk waits are sampled from thread states, because delay accounting needs root.

## The first tables

`simulate`, the mesh of 0.8.0, one run each on the scenario's own seed. CPU and disks take no time there. The limits of the video are
from `ridgeline capacity --limit-only`.

**The valley waits; it is not busy.** Frames take 3.4 times the limit at p50 and 4.7 at p99, and an earlier trace put 35 and 95 ms of
that between a lost transmission and its resend. One last-hop relay is 84% busy while the median one is at 39%, and nine of the ten
slowest cameras cross it. The gateways receive 1.3 times the video, and each sends 2.2 Gbit/s on its wire.

**The state's tail is imbalance.** At 0.48 of the limit, ten radios are 99% busy while last hops idle 41% of the time. All ten last
cameras shed behind a radio that is at least 90% busy. The slowest camera's p99 is three times that of the camera at 90%. One gateway
sends 13 Gbit/s.

### `valley`: result and limit

| figure | measured | limit | note |
| --- | --- | --- | --- |
| frame latency p50, ms | 74 | 22 | the fastest path without loss or queues, the frame's serialization once, and 1 ms of wire |
| frame latency p99, ms | 151 | 32 | the fastest path without loss or queues, the frame's serialization once, and 1 ms of wire |
| video, Mbit/s | 600 | 1951 | the limit is the linear program's. The gateways received 780 of main stream, 9 of substream and 0 of backfill, with headers and duplicates |
| viewable; worst 1% of cameras | 1.0000; 1.0000 | 1; 1 |  |

### `valley`: phases

| phase, ms | p50 | p99 | cameras' p99: half | 90% | last |
| --- | --- | --- | --- | --- | --- |
| last frame to decoded | 83 | 198 | 150 | 220 | 283 |
| decoded to released | 0 | 0 | 0 | 0 | 0 |
| released to viewer | 1 | 1 | 1 | 1 | 2 |
| decoded to saved | 7 | 11 | 11 | 12 | 12 |
| frame to viewer | 74 | 151 | 150 | 187 | 418 |

### `valley`: what the machines did

| % of the time: mean (max) | nodes | computing | waiting for cpu | waiting for disk | radio sending | radio receiving | radio deferring | wired Mbit/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| relay | 2000 | 0 | 0 | 0 | 7.8 (83.7) | 0 | 0 | 0 |
| camera | 400 | 0 | 0 | 0 | 3.6 (7.6) | 0 | 0 | 0 |
| gateway | 2 | 0 | 0 | 0 | 12.1 (12.4) | 0 | 0 | 2248.2 (2421.7) |
| archive | 3 | 0 | 0 | 0 | 0 | 0 | 0 | 0.4 (0.4) |
| viewer | 70 | 0 | 0 | 0 | 0 | 0 | 0 | 0.0 (0.1) |

### `valley`: airtime

| % of the time | busiest (10 radios) | last hop (44 radios) | gateway (2 radios) | all (2402 radios) |
| --- | --- | --- | --- | --- |
| busy: min, median, max | 69, 72, 84 | 13, 39, 84 | 12, 12, 12 | 0, 3, 84 |
| main stream | 58.7 | 37.0 | 0.0 | 5.6 |
| substream | 0.7 | 0.4 | 0.0 | 0.1 |
| control packets | 0.2 | 0.2 | 1.3 | 0.0 |
| lost in fades | 7.7 | 4.7 | 0.2 | 0.7 |
| lost at random | 5.2 | 2.9 | 0.0 | 0.5 |
| acks | 1.4 | 1.0 | 9.9 | 0.2 |
| probes | 0.1 | 0.1 | 0.2 | 0.0 |
| other frames | 0.1 | 0.1 | 0.6 | 0.0 |
| idle | 25.8 | 53.7 | 87.9 | 92.9 |

### `valley`: why the last cameras were last

| camera | Mbit/s | hops | slowest link, Mbit/s | viewable | to decoded p99, ms | undelivered blocks | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| median | 1.4 | 9 | 60.0 |  |  |  |  |
| 267 | 2.1 | 11 | 60.0 | 1.000 | 283 |  | waiting for airtime (relay:1204 was 84% busy for 60 s); higher bitrate |
| 156 | 1.5 | 11 | 60.0 | 1.000 | 281 |  | waiting for airtime (relay:1204 was 84% busy for 60 s) |
| 344 | 2.6 | 9 | 60.0 | 1.000 | 279 |  | waiting for airtime (relay:1204 was 84% busy for 60 s); higher bitrate |
| 244 | 2.5 | 12 | 60.0 | 1.000 | 278 |  | waiting for airtime (relay:816 was 77% busy for 60 s); longer route; higher bitrate |
| 6 | 2.2 | 7 | 60.0 | 1.000 | 278 |  | waiting for airtime (relay:1204 was 84% busy for 60 s); higher bitrate |
| 57 | 2.2 | 7 | 60.0 | 1.000 | 277 |  | waiting for airtime (relay:1204 was 84% busy for 60 s); higher bitrate |
| 45 | 1.9 | 12 | 60.0 | 1.000 | 275 |  | waiting for airtime (relay:1204 was 84% busy for 60 s); longer route |
| 394 | 1.3 | 11 | 60.0 | 1.000 | 269 |  | waiting for airtime (relay:1204 was 84% busy for 60 s) |
| 230 | 1.4 | 11 | 60.0 | 1.000 | 267 |  | waiting for airtime (relay:1204 was 84% busy for 60 s) |
| 247 | 1.2 | 11 | 60.0 | 1.000 | 265 |  | waiting for airtime (relay:1204 was 84% busy for 60 s) |

### `state`: result and limit

| figure | measured | limit | note |
| --- | --- | --- | --- |
| frame latency p50, ms | 143 | 28 | the fastest path without loss or queues, the frame's serialization once, and 1 ms of wire |
| frame latency p99, ms | 428 | 39 | the fastest path without loss or queues, the frame's serialization once, and 1 ms of wire |
| video, Mbit/s | 7714 | 15936 | the limit is the linear program's. The gateways received 8469 of main stream, 266 of substream and 82 of backfill, with headers and duplicates |
| viewable; worst 1% of cameras | 0.9912; 0.7267 | 1; 1 |  |

### `state`: phases

| phase, ms | p50 | p99 | cameras' p99: half | 90% | last |
| --- | --- | --- | --- | --- | --- |
| last frame to decoded | 118 | 702 | 250 | 739 | 2214 |
| decoded to released | 0 | 0 | 0 | 0 | 0 |
| released to viewer | 1 | 1 | 1 | 2 | 7 |
| decoded to saved | 7 | 11 | 11 | 12 | 14 |
| frame to viewer | 143 | 428 | 264 | 504 | 1683 |

### `state`: what the machines did

| % of the time: mean (max) | nodes | computing | waiting for cpu | waiting for disk | radio sending | radio receiving | radio deferring | wired Mbit/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| relay | 6000 | 0 | 0 | 0 | 11.0 (99.5) | 0 | 0 | 0 |
| camera | 2500 | 0 | 0 | 0 | 4.7 (25.1) | 0 | 0 | 0 |
| gateway | 21 | 0 | 0 | 0 | 4.5 (6.1) | 0 | 0 | 3589.5 (13317.0) |
| archive | 21 | 0 | 0 | 0 | 0 | 0 | 0 | 0.6 (0.7) |
| viewer | 472 | 0 | 0 | 0 | 0 | 0 | 0 | 0.0 (0.9) |

### `state`: airtime

| % of the time | busiest (10 radios) | last hop (233 radios) | gateway (21 radios) | all (8521 radios) |
| --- | --- | --- | --- | --- |
| busy: min, median, max | 99, 99, 99 | 4, 56, 99 | 3, 4, 6 | 0, 4, 99 |
| main stream | 71.7 | 43.5 | 0.0 | 6.8 |
| substream | 2.3 | 1.4 | 0.0 | 0.2 |
| backfill | 0.8 | 0.4 | 0.0 | 0.1 |
| control packets | 0.2 | 0.1 | 0.6 | 0.0 |
| lost in fades | 16.4 | 8.4 | 0.1 | 1.1 |
| lost at random | 6.5 | 3.7 | 0.0 | 0.6 |
| acks | 1.0 | 0.7 | 3.6 | 0.1 |
| probes | 0.1 | 0.0 | 0.1 | 0.0 |
| other frames | 0.1 | 0.1 | 0.1 | 0.0 |
| idle | 0.9 | 41.5 | 95.5 | 90.9 |

### `state`: why the last cameras were last

| camera | Mbit/s | hops | slowest link, Mbit/s | viewable | to decoded p99, ms | undelivered blocks | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| median | 2.7 | 5 | 95.0 |  |  |  |  |
| 825 | 3.2 | 6 | 95.0 | 0.163 | 1227 | 34 shed | waiting for airtime (relay:2083 was 99% busy for 20 s) |
| 1187 | 4.6 | 6 | 95.0 | 0.273 | 2103 | 2 late, 2 never decoded, 26 shed | waiting for airtime (relay:1046 was 95% busy for 10 s); higher bitrate |
| 459 | 8.0 | 8 | 95.0 | 0.277 | 2145 | 1 late, 3 never decoded, 25 shed | waiting for airtime (relay:2083 was 99% busy for 12 s); longer route; higher bitrate |
| 1840 | 2.5 | 7 | 95.0 | 0.300 | 1954 | 1 late, 26 shed | waiting for airtime (relay:842 was 99% busy for 12 s); longer route |
| 1455 | 4.5 | 4 | 95.0 | 0.300 | 602 | 4 never decoded, 25 shed | waiting for airtime (relay:1993 was 99% busy for 13 s); higher bitrate |
| 2198 | 6.4 | 4 | 95.0 | 0.340 | 1629 | 1 late, 25 shed | fault (throttle relay:1044, throttle relay:952); waiting for airtime (relay:1046 was 90% busy for 15 s); higher bitrate |
| 1663 | 3.2 | 7 | 95.0 | 0.363 | 1304 | 26 shed | fault (throttle relay:1044, throttle relay:952); waiting for airtime (relay:1992 was 99% busy for 13 s); longer route |
| 882 | 1.1 | 6 | 95.0 | 0.363 | 921 | 1 never decoded, 23 shed | fault (throttle relay:765, throttle relay:856); waiting for airtime (relay:750 was 97% busy for 13 s) |
| 554 | 3.9 | 6 | 95.0 | 0.407 | 1444 | 4 never decoded, 21 shed | waiting for airtime (relay:858 was 97% busy for 18 s); higher bitrate |
| 685 | 3.8 | 7 | 95.0 | 0.433 | 1152 | 5 never decoded, 18 shed | waiting for airtime (relay:858 was 97% busy for 19 s); longer route; higher bitrate |

## Earlier measurements of `up`

The valley on 0.8.0, before this command existed. The limit is the one above.

| hosts | frame p50; p99, ms | viewable; worst 1% | why the last were last |
| --- | --- | --- | --- |
| One of 32 cores, six runs | 152 to 233; 396 to 623 | 0.9985 to 1; 0.95 to 1 | Relays wake together on a tick and wait for a CPU. |
| One with 8 to 21% steal time, two runs | 488 to 583; 1,103 to 1,542 | 0.92 to 0.99; 0.64 to 0.89 | The same. |
| 19, with 6 viewers | 125; 794 | 0.996; 0.925 | 39 of 46 undelivered blocks were overtaken. |
| 19, with 60 viewers, two runs | 183 to 258; 855 to 1,095 | 0.83 to 0.987; 0.40 to 0.91 | A gateway sent 2.3 to 2.6 Gbit/s for 0.3 of video. Relays computed for 1.1% of the time, and waited for a CPU for 10.5%. |

## What stands in the way

- Duplicates count as main stream. Only the gateways' input beside the video shows them.
- `mean_packet`, which was added after these runs, splits only the mean. The tail's split needs a time per packet and hop.
- A host of `up` that restarted is left out.
- Next: repeat both tables after the mesh's redesign, and the valley's in `up` on several hosts.
