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
