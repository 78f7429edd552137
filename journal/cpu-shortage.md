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
[missed](../docs/results.md#real-time). Relays need about 40% more CPU time than 0.4.0's: early frames, probes and
indirect probes all add wake-ups. On 14 cores only 11.5 were busy, so the control also sheds before the host is full.

Two later attempts gained nothing, in one run each on 14 cores of an EPYC guest that showed 25% steal time under load.
Unchanged, 0.35 was viewable. Shedding between 200 and 600 ms of CPU delay gave 0.26, staggered resumption 0.23, and both
0.31. With all 32 cores of that guest, `gateway_failure` was 0.58 and 0.73 viewable, with no violation.
