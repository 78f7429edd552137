# Control on measured quantities

Figures are from `simulate` on the strict radio model. Unless seeds are named, each is one run, often shortened, on the
code of its day, so rows compare only within their table. "Airtime" is `radio_cost_over_floor`, and "goodput" is
`goodput_over_bound`. This replaces the designs in mesh.md, congestion.md and block-length.md.

## The problem

0.4.0 computed its queues and prices from a rate that the emulator told it. Without that, a slower radio filled its own
FIFO, acks came late, timeouts resent what had not been lost, and the resends lengthened the queue.
[strict-testbed.md](strict-testbed.md) has that baseline.

## What was deleted

| 0.4.0 | now |
| --- | --- |
| Variable block lengths and lateness warnings | Blocks of 500 ms, and early frames for latency |
| A deadline per packet at which its block would be overtaken, and retry plans from it | One timeout per link, as in RFC 9002 |
| Retained packets, the receive window, the drop policy and per-camera queue shares | One queue, ordered by class and then by age less a bid |
| A price controller with an integrator | The smoothed wait itself |
| Admission control, a circuit breaker and a backfill scheduler | One `RateController` |
| Three comparison codes and the peeling solver | The one dense code |

The aim of half the constants is **missed**. `src/mesh` went from 112 named constants to about 107, and `src/camera`, which
gained substreams, repair and early frames, from 88 to over 100.

## Routing

| cost of a next hop | `funnel`, viewable |
| --- | --- |
| Queue delay alone | 0.76 to 0.78 |
| With utilization, which rises before a queue forms | 0.95 to 0.97 |
| With the delay computed from the measured service rate, as in PIE | 0.998 |

Discounting loaded next hops less in the price than in the draw (0.3), with 120 ms of smoothing, took `overload`'s goodput
from 0.656 to 0.744. Faster switching between loaded gateways took `overload_3x` from 0.41–0.47 to 0.26. Lateral moves at
the last hop took `field_radio` down to 0.74–0.92.

## Links

| change, by itself | gain |
| --- | --- |
| Probes through a common neighbor | Airtime 1.32 to 1.22 in `valley`, 1.44 to 1.32 in `funnel` |
| Acks wait for three frames' airtime | 0.74 to 0.55 acks per frame |
| Acks and probes wait for a batch when the radio is backlogged | `field_radio` 0.015 to 0.83: acks alone had saturated the gateway's radio |
| Late watched packets are resent without probes | `valley` p50/p99 108/243 to 88/186 ms, for airtime 1.17 to 1.33 |
| Probe interval 1.7 to 1.2 timeouts | `weather` p99 374 to 345 ms; `gateway_storm` 0.927 to 0.942 |
| A round-trip sample counts at most 20 ms above the least | 40 ms hops: 0.940 to 0.976 on time. A stall had raised a timeout to 870 ms. |
| Late unwatched packets skip the probes too, and the jitter limit scales with the link | 40 ms hops, 32 seeds: 0.983 to 0.994 on time; six other scenarios unchanged |

The curve of airtime against the age from which a watched packet skips the probes:

| age, ms | 0 | 15 (kept) | 30 | 60 | never |
| --- | --- | --- | --- | --- | --- |
| airtime | 1.405 | 1.337 | 1.283 | 1.222 | 1.176 |

## The pacer, on `field_radio`

The pacer predicts each frame's departure, and corrects the prediction from one-way delays, as a Smith predictor does.
Without the correction the scenario was 0.951 viewable against 0.976. A later series, each row on top of the last:

| change | viewable |
| --- | --- |
| Start: p99 1,364 ms, and the gateway's radio spends 92% of its time on channel access for acks | 0.83 |
| No resends without probes on a jittery link, and longer batches | 0.89 to 0.91 |
| A round trip lowers the rate by at most a third. One 600 ms stall had taken it from 77 to 2 Mbit/s. | 0.92 |
| The limit on round-trip samples | 0.93 |
| Batches of 1, 2.5 and 5 times the delay that was not predicted | 0.917, 0.977, 0.984 |

Batching on the whole delay, the first guess, also batched on ideal radios: `gateway_storm` fell from 0.934 to 0.904, and
`weather`'s p99 rose from 430 to 510 ms. Exponential backoff of a camera's block probes gave 0.913 to 0.945 by itself.

## Frames in flight

When every radio slows at once, each hop's FIFO fills before any ack can report it. A window per link of 128 frames gave
0.977 in `field_radio` (64: 0.85; 32: 0.48), but cost `gateway_storm` 0.018. The limit is now per node, in airtime.

| limit beyond the least round trip | `field_radio`, own seed, seeds 1 and 2 | `slow_cpu` p99, ms | of 56 overload schedules, freezes over 5 s |
| --- | --- | --- | --- |
| 100 ms | 0.976; about 0.94 on seed 1 | about 580 | 6 |
| 40 ms, at least 16 frames | 0.987 | 534 | 4 |
| 20 ms, at least 16 frames | 0.984, 0.979, 0.980 | 435 | 3 |
| 10 ms, at least 16 frames | 0.988, 0.981, 0.982 | | |
| None beyond it, at least 32 frames | 0.972, 0.938, 0.977 | | |

15 ms was kept at first, on those scenarios alone. It cost the loaded ones, on seeds 55152 and 907:

| limit | `gateway_storm`, viewable | `overload`, goodput | `overload_recovery`, viewable | `overload_3x`, goodput |
| --- | --- | --- | --- | --- |
| 15 ms | 0.932 on the first seed | 0.681, 0.664 | 0.837, 0.826 | 0.327 on the second seed |
| 40 ms | 0.950, 0.932 | 0.706, 0.689 | 0.843, 0.832 | 0.355, 0.398 |
| 100 ms | 0.954, 0.937 | 0.692, 0.707 | 0.847, 0.834 | 0.368, 0.407 |

30 ms is kept, since 40 ms fails the test of how many frames leave while acks are late. The floor matters: at 1 Mbit/s, 100 ms is nine frames, and one link in a fade stopped the whole node. That
is why longer timeouts, which look safe, raised the mean freeze of eight hard schedules from 4.5 to 8.0 s.

## Shedding

| design | `overload` goodput | `overload_3x` goodput |
| --- | --- | --- |
| A camera sheds when the price exceeds its bid; this oscillated | 0.48 | 0.21 |
| Relays drop the lowest bids | 0.47 to 0.61 | 0.05 to 0.2 |
| Relays serve by bid; a camera sheds on its own delay, and resumes at random | 0.70 | 0.33 |
| The chance of resuming falls with the load cost | | 0.43 |

A low bid for a camera that has just resumed, a 10 s hold of the substream and slower gateway switching together took
`gateway_storm` from 0.81 to 0.89 viewable and from 0.909 to 0.976 live. Moving overdue blocks to the new gateway gave
0.935. Evicting low bids from a queue that was not full cost `funnel` 0.02 to 0.04, and is gone.

Without link retries a route's cameras shed on one shared signal, and so all resumed within one GOP of the route becoming
idle. On seed 970396 of `overload_no_retry` that oscillation broke promise 4, with 97% decoded.

| change | viewable, seeds 970396, 102, 103 | watched cameras |
| --- | --- | --- |
| None | 0.37, 0.61, 0.61 | 0.64, 0.91, 0.89 |
| Shed with a probability that rises with the pressure | 0.38, 0.55, 0.64 | 0.62, 0.83, 0.92 |
| Resume with a probability of at most 0.22 per keyframe | 0.65, 0.68, 0.70 | 0.96, 0.96, 0.95 |
| Both | 0.66, 0.67, 0.64 | 0.94, 0.95, 0.95 |
| Kept: that limit for unwatched cameras only | 0.63, 0.64, 0.70 | 0.996, 1, 1 |

Eight seeds of eight then meet the scenario's targets, against three before. Five of them had no part in the choice.

## What still misses

**`field_radio`.** The relays that reach the gateway from the far edge of its range are about 85% busy, since a half-duplex
radio pays for each frame twice and its MAC retries through every fade. This is not a proven bound. A cost for a last
hop's quality did not help. Neither did probes every 25 ms (0.958–0.980), one probe before a resend (0.942–0.975) or twice as
many (0.981–0.989).

**Severalfold overload.** The schedules that still freeze for over 5 s slow every relay to about 1 Mbit/s while a gateway is
lost or in weather. The substreams alone then saturate the relays, and arrive just after their deadline.

| attempt | mean freeze of eight hard schedules, s |
| --- | --- |
| Before the in-flight floor | 5.0 |
| A camera pauses its substream while a block is unconfirmed for 1.3 s; 0.6 s | 6.4; 7.7 |
| Substream packets expire after 1.4 s; 1 s | 4.9; 5.7 |
| The rate may fall by three quarters in a round trip | 5.6 |
| Each substream GOP bids in turn, from 0 to 3 s | 4.5 |

The rotating bid also took 4 long freezes in 56 to 2 with one in-flight limit, and left 3 at 3 with another. That is
within the noise, so it is not kept.
