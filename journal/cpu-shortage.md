# A shortage of CPU time

## Problem

With the strict radio model's control in place, the valley in `up` still collapsed under `taskset`: 0.002 viewable on 14
cores and none on 9, with 1,377 and 402 violations (`1e29558`, EPYC). The control measured radio queues only. A wait for
the CPU looked like a lost ack, and each probe, resend and beacon cost another wake-up. Priorities did not help, since a
frame waits in the socket before anyone reads its priority.

Over half of a relay's CPU time [follows its wake-ups](runtime.md#relay-cpu-and-power), not its bytes. So the first
remedy is to do the same work in fewer wake-ups, and only the second is to shed.

## Design

| mechanism | reason |
| --- | --- |
| Each route advertises the sum of its nodes' waits in sockets, as its CPU delay | It is measured, and separate from the price, which a high bid avoids. |
| A node whose timers are late sleeps longer | Each wake-up then serves more frames. |
| Cameras lengthen their bursts with the CPU delay, up to a whole block | Relays wake once per burst. |
| Cameras shed from 80 ms, whatever their priority, and backfill stops from 20 ms | Blocks begin to be late there. |
| An ack is timed at its arrival, not when it is read | The socket is read before any timeout is handled. |
| Nodes also sleep, and beacon less, by their route's CPU delay | A fair scheduler delays only the busiest processes, so the others never saw the shortage. |

## Measurements

The valley for 20 s on a 32-core Xeon, one run each. The first five mechanisms were measured only together.

| cores | the first five: viewable, live, violations | with the sixth |
| --- | --- | --- |
| 32 | 1, 1, 0 | 1, 1, 0 |
| 14 | 0.29, 0.986, 0 | 0.50, 0.994, 0 |
| 9 | 0.03, 0.637, 122 | 0.24, 0.979, 0 |

With all 32 cores, two alternating pairs without any of them and with all gave a frame p99 of 337 and 264 ms against 307
and 291, and the same relay CPU time. The host's noise exceeds the difference.

Bursts of 120 ms for unwatched cameras were suspected of costing goodput in `simulate`. With 0, 60 and 120 ms, five loaded
scenarios differed by no more than their seeds do. The cause was the [limit on frames in flight](mesh-control.md#frames-in-flight).

## What still misses

The collapse is gone, but the targets of 99% viewable on four fifths of 0.4.0's cores and 50% on half are
[missed](results-0.5.0.md#real-time). Relays need about 40% more CPU time than 0.4.0's: early frames, probes and
indirect probes all add wake-ups. On 14 cores only 11.5 were busy, so the control also sheds before the host is full.

Two later attempts gained nothing, in one run each on 14 cores of an EPYC guest that showed 25% steal time under load.
Unchanged, 0.35 was viewable. Shedding between 200 and 600 ms of CPU delay gave 0.26, staggered resumption 0.23, and both
0.31. With all 32 cores of that guest, `gateway_failure` was 0.58 and 0.73 viewable, with no violation.

## A late wake-up is no shortage

### Problem

After the mesh's redesign, the valley was 0.49 to 0.82 viewable on 20 cores, where 0.5.0 had reached 0.98. It also lost video on
[real machines](real-machines.md) that were half idle. The guess was `WakeupThrottle`. It was only the smaller of two causes.

### Method

`up` ran parts of the valley on 4 reserved cores of a busy 32-core EPYC guest, for 6 to 12 s, once per row. A fifth
(`bench/relay/fifth_valley.toml`) loads them as the valley loads 20 cores. Their speed varied by a fifth with the guest's other
load, so only large differences count. Some runs had a drain of 0.5 s, which lowers the viewable ratio of slow runs.

For steal time, a temporary change stalled each relay and camera of a sixteenth of the valley in half of all 4 ms slots, in eight
groups. A wake-up then waits 3 ms on average, and CPU time is plentiful. `slow_cpu` with `frame_us = 0` has a similar effect
in `simulate`, where `LateWakeups` tests it.

### What multiplied the wait

| viewable; frame p50, ms | steal time | 20 cores' load |
| --- | --- | --- |
| Unchanged | 0.21; 1,019 | 0.75; 540 |
| Without the throttle | 0.85; 514 | 0.32; 199 |
| The rest are without the throttle for steal time, and with it for the load | | |
| Link timeouts ignore the CPU delay | 0.98; 309 | 0.97; 444 |
| Bursts ignore it too | 0.98; 299 | 0.97; 289 |
| The CPU delay is always 0 | 0.99; 250 | 0.998; 307 |
| The same, on 15 cores' load | | 0.20; 1,031 |
| **Only waits over 16 ms count**, on 15 cores' load, with the timeouts' change | | 0.68; 703 (unchanged: 0.09) |

The CPU delay summed every wait over 4 ms along the route. A link's timeout was at least four times that sum, for 3 s after its
peak. So a few milliseconds per hop made each loss cost over 100 ms. The throttle's sleeps counted as waits, and closed the loop.

A real shortage still needs the signal, as the last two rows show. It now starts at 16 ms in one node, and link timeouts
do not use it. A plain offset of 16 ms cost `LongFreeze.WhenRelaysAreVeryShortOfCpuTime` its margin, so the delay rises to its
earlier value at 20 ms.

### The throttle

It is needed at saturation: without it and with no CPU delay, the 20 cores' load was 0.88 viewable instead of 0.998. But it took
the mean lateness, so it answered steal time and bursts with four times as much sleep.

| option | result |
| --- | --- |
| **The lower tercile of the lateness** | No sleep under steal time. An eighth of the valley at 85% load: p50 121 ms, against 153 with the mean and 114 without any throttle |
| The lowest quintile, with twice the gain | 180 ms there, and 0.75 viewable at saturation |
| **At most 8 ms of sleep**, not 16 | 0.99 viewable at saturation, against 0.65 to 0.92 |
| No sleep for the route's CPU delay | 0.20 viewable on 15 cores' load, though with the old timeouts. It stays |

### What raised the p99 between 0.5.0 and 0.8.0

Commit 7102e36 introduced the floor on link timeouts, and stopped speculative resends from 7 ms of CPU delay. With spare CPU time, the
two versions are alike (p99 237 and 255 ms, against 263 and 275). On 20 cores' load, in two alternating runs each:

| version | viewable | frame p99, ms | frames forwarded, thousands per second |
| --- | --- | --- | --- |
| 0.5.0 (9fc46da) | 0.998, 1 | 707, 867 | 161, 160 |
| 0.8.0 | 0.94, 0.94 | 1,257, 1,134 | 218, 215 |
| Without tail repair | 0.83, 0.89 | 1,413, 1,309 | 158, 164 |
| Also without that commit's response to the CPU delay | 1, 0.996 | 1,069, 986 | 155, 156 |

Tail repair hid some of the long timeouts with a third more frames, which is why turning it off gained nothing. The remaining 200 ms
of p99 were not traced, since the link layer has been replaced.

### The whole valley, and what stands in the way

`up scenarios/valley.toml --seed 9131` on a steady 32-core EPYC guest, for 8 s before and 12 s after, in separate sessions. The later runs
include 555e45d and the damped rate allocation. Rows with one figure are one run.

| variant | cores | viewable | frame p50; p99, ms | relay cores |
| --- | --- | --- | --- | --- |
| Before | 32 | 0.996, 1 | 233; 691 and 174; 483 | 17.4, 17.4 |
| **After** | 32 | 1, 1 | 155; 341 and 168; 336 | 18.1, 18.1 |
| No ack copies with data | 32 | 1 | 134; 271 | 17.1 |
| The throttle starts at 0.6 ms | 32 | 1 | 148; 291 | 18.1 |
| No CPU affinity | 32 | 1 | 171; 450 | 18.3 |
| Before | 20 | 0.49, 0.82 | 693; 1,525 and 448; 1,138 | 10.7, 10.7 |
| **After** | 20 | 0.62, 0.93 | 706; 1,452 and 662; 1,318 | 11.8, 11.9 |
| Bursts ignore the CPU delay | 20 | 0.92, 0.50 | | |
| And the delay starts at 24 ms; also without ack copies; or with 12 ms of sleep | 20 | 0.76; 0.86; 0.90 | | |

All targets are missed: 100 and 230 ms, 14 cores, and 0.999 on 20 cores.

- **The host is full.** No variant used over 27.3 of the 32 cores, and a wake-up waits about 1.2 ms for a CPU. With CPU time to spare, parts
  of the valley reach a p50 of 87 to 97 ms. [A wake-up cannot be made much cheaper](runtime.md#fifth-round-the-tick-and-what-a-deployed-relay-does), so the
  protocol must need fewer: per second, about 125,000 aggregates cause 187,000 acks, 95,000 copies of acks and 63,000 probes.
- **Ack copies** save 10 ms with spare CPU time, and cost about 25 ms on a full host. They should stop when a node's wake-ups are late, which the mesh does
  not yet see below 16 ms.
- **On 20 cores,** the worst runs lost 740 to 2,431 blocks after decoding, which the fifth of the valley, with one gateway, does not show. That was not traced.
  A gateway may take a save lag from the CPU for a slow uplink, as [on real machines](real-machines.md). In most runs, cameras also sent 10 to 18% more than
  their video; in a smaller run that was substreams and backfill. Both should be fixed before any more tuning.

## A pause is no backlog

### Problem

On 20 cores the valley was [0.72 to 0.80 viewable, against 0.83 to 0.98 for 0.8.0](wakeups.md#against-080-on-a-host-with-nothing-else), and `state` lost the
cameras of [hosts with steal time](real-machines.md#the-state-second-series). One cause was suspected. A trace of the allocation's inputs showed two.

1. **A full host.** A fifth of the valley in `up`, on 5 cores of a busy host, had a CPU delay of 40 to 85 ms and a price of 20 to 110 ms. Cameras reported 12 times that price
   as a queue, so the gateway granted a shortage of 2.4, which sheds all unwatched video, and took 10 s to release it. That run was 0.83 viewable. The next, with no
   shedding for CPU waits, was 0.97, with the same latency and a price of up to 38 ms at p90.
2. **Steal time.** The CPU delay was 170 to 220 ms and the price 3 ms. Cameras shed on the CPU delay alone, and it hardly fell when they had shed 60%. Without shedding,
   half of the video was still lost: a CPU delay turns off ack copies and early resends, and lengthens bursts, so frames took over 1 s.

The waits of successive polls tell a pause from a backlog. Under steal time they read 1, 1, 78, 1, 1, 99, 1 ms, and in a saturated relay 1, 4, 17, 34, 70, 134, 33 ms.

### Design

- A wait counts up to 8 times the previous poll's, or up to 16 ms. This replaces the rule that a lone wait counts up to 100 ms.
- A camera reports at most 5 times its route's price, and sheds by itself only for the part of the CPU delay that the price confirms.
- Backfill and redundancy yield to the whole CPU delay.

The first trials used a factor of 4. An existing unit test requires an overload at a price of 100 ms, which needs more than 4.

### Measurements

`simulate` ran a sixteenth of the valley (125 relays, 25 cameras) for 24 s, with a fault on all relays for 18 s. Cells are viewable ratios on seeds 1, 2 and 3.

| fault | before | after |
| --- | --- | --- |
| 50% steal time, in bursts of 10 to 100 ms | 0.26, 0.27, 0.25 | 0.88, 0.94, 0.94 |
| 70%, in bursts of 5 to 50 ms | 0.64 | 0.98 |
| 20 ms per wake-up | 0.63, 0.61, 0.62 | 0.82, 0.84, 0.86 |
| 400 µs per frame | 0.76, 0.48, 0.63 | **0.72, 0.48**, 0.64 |
| 600 µs | 0.36, 0.24, 0.25 | **0.31**, 0.27, 0.26 |
| 1,000 µs | 0.11, 0.09, 0.11 | 0.11, 0.09, 0.13 |
| Its live ratio for the worst camera | 0.60, 0.45, 0.51 | **0.48**, 0.55, 0.52 |

Each change by itself, and what failed, on seed 1:

| variant | 50% steal time | 20 ms per wake-up | 400 µs | 600 µs | 1,000 µs |
| --- | --- | --- | --- | --- | --- |
| Before | 0.26 | 0.63 | 0.76 | 0.36 | 0.11 |
| No shedding for CPU waits | 0.48 | 0.81 | 0.70 | | 0.18, but 0.33 live for the worst camera |
| Only the allocation's change, with a factor of 3 | 0.51 | 0.81 | 0.76 | 0.33 | 0.12 |
| That, and links ignore the CPU delay | 0.96 | 0.90 | 0.66 | 0.16 | 0.09 |
| That, and bursts ignore it instead | 0.59 | 0.91 | 0.68 | 0.31 | 0.13 |
| Only the rule for pauses, with a growth of 1 | 0.95 | 0.71 | 0.42 | 0.25 | 0.13 |
| With a growth of 5 | 0.94 | | 0.69 | 0.28 | |
| With a growth of 8 | | | 0.79 | 0.34 | 0.11 |

`slow_cpu` is unchanged but for its frame p99, which fell from 513 to 424 ms on seed 27. It is 0.976 viewable, with a worst live ratio of 0.979, against 0.977 and 0.981 before.
So earlier changes had already met that target of 0.97. Seed 4471 gave 0.976 and 0.972.

`slow_hosts` stalls no relay. Its frame p50 fell by 6 to 9 ms on each of four seeds. It was 0.987, 0.999, 1 and 1 viewable on seeds 36, 2, 11 and 12, against 0.991, 1, 1 and 1.

Two further pairs in `up` ran while the host's load average was near 200, which starves the relays. The first trial's variant was **0.43 and 0.21** viewable, and the old code 0.45 and 0.54.
The CPU time that the relays got varied from 1.4 to 1.8 cores, so these runs show no gain and do not rule out a loss.

The landed code against the old, in alternating runs of `up`. The fifth of the valley ran on a busy host, on seeds 1 to 3, and the valley on a host with nothing else.

| viewable | before | after |
| --- | --- | --- |
| A fifth of the valley on 4 cores | 0.978, 0.978, 0.963 | 0.993, 0.993, 0.966 |
| On 3 cores | 0.59, 0.30, 0.52 | **0.51**, 0.30, 0.53 |
| Its live ratio for the worst camera | 0.81, 0.59, 0.67 | **0.70**, 0.60, 0.73 |
| Its share of shed video | 0.37, 0.60, 0.37 | 0.23, 0.44, 0.10 |
| The valley on 20 cores | 0.8.0: 0.67, 0.59, 0.83 | **0.63, 0.78, 0.78** |
| The same, in another benchmark | | **0.62, 0.61, 0.91** |

### What stands in the way

- **The valley on 20 cores misses 0.999.** It is now level with 0.8.0, but on a slower host than before, and the old code did not run there. The median frame takes 650 to 870 ms in both versions.
  Relays get 12 cores, and take 18 when they can. Runs shed 1 to 33% of the video, and the one that shed 1% was still only 0.91 viewable, so shedding less would not reach the target.
- **Just beyond saturation, blocks are late and little is shed** (bug 525). At 400 µs per frame the median frame takes 0.9 s, while the CPU delay and the price are only 10 to 30 ms.
  Shedding on confirmations that take over 1.05 s shed a fifth, and gave 0.48 and 0.62 on seeds 2 and 3, against 0.48 and 0.64. At 20 ms per wake-up it gave 0.48 and 0.49, against 0.84 and 0.86.
  So a camera's own delay does not tell whether shedding helps.
- **Under 50% steal time a frame still takes 0.7 s**, and 1.35 s at p99, with nothing shed. The worst camera is 0.63 to 0.83 viewable. The model stalls each relay independently, and real hosts were not rerun.
- **A grant overshoots.** The gateway probably takes the rate that it receives during a transient for the capacity.
