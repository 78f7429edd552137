# Why `up` was worse than `simulate`

## Problem

`gateway_storm` was 0.95 viewable in `simulate` and 0.79 to 0.87 in `up`, and a gateway failure cost more than in 0.4.0. On a
guest that lost over 3 of its 32 cores to steal time, the storm froze pictures for 8 s, which breaks promise 5.

Tuning in `up` showed nothing. Sixteen short valleys with eight settings of the wake-up throttle, CPU affinity and burst
lengths had a frame p99 from 337 to 1,155 ms, which followed the host's steal time and not the settings. The relay's profile
is still flat, at 55 µs per wake-up. Exempting busy relays from the throttle was also within the noise, and is not kept.

A temporary change to the simulator made the fault repeatable: relays and cameras wake only on a grid. One run each, of 25 s:

| grid, ms | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| `gateway_failure`, viewable | 0.9999 | 0.991 | 0.991 | 0.815 |
| `gateway_storm`, viewable | 0.940 | 0.925 | 0.916 | 0.776 |

So late wake-ups cost capacity, and not only latency.

## Capacity

| on the 8 ms grid | `gateway_failure` | `gateway_storm` | kept |
| --- | --- | --- | --- |
| The pacer keeps a reserve of the recent lateness | 0.918 | 0.784 | yes |
| With 80 ms of airtime in flight, not 30 | 0.923 | 0.789 | no |
| With the wait in the socket left out of the price instead | 0.958 | 0.821 | for its first 12 ms |

The pacer used to lengthen a batch only after the radio had run dry. The next batch then found it busy and was short again,
so a quarter of the airtime was lost. And a wait for the grid at each of ten hops added up to the load cost of a saturated
relay, which kept cameras from resuming.

## Freezes in rain

Where links lose two thirds of their frames, a relay needs two resends per delivery, and its budget paid for 0.4. Packets then
waited for ten probes at each hop. With the new pacer, the storm's first 20 s on a 12 ms grid, and loaded scenarios on none:

| change | longest freeze, s | live, worst 1% | `overload_3x` goodput, 20 s | `gateway_failure_at_peak` viewable, 35 s |
| --- | --- | --- | --- | --- |
| None | 9.3 | 0.54 | 0.43 | 0.838 |
| A link stays up for 2 s of silence | 10.6 | 0.49 | | |
| A reserve of tokens for essential packets | 6.5 | 0.57 | | |
| Essential packets need no token | 4.0 | 0.77 | | |
| A resend of a packet that was lost is refunded | 7.5 | 0.60 | | 0.847 |
| Refund and reserve | 4.0 | 0.71 | | |
| Both, and essential packets wait for no probe | 2.0 | 0.82 | 0.29 | 0.816 |
| The same, only on links that receive under 65% | 7.0 | 0.72 | 0.42 | 0.841 |
| The same, only from a packet's second transmission | 2.5 | 0.80 | 0.39 | 0.841 |
| Kept: only from its third | 3.0 | 0.77 | 0.41 | 0.844 |

The first row's storm has the new price too, and its last two columns the old pacer. In the last two rows, those columns are
from a build in which essential packets needed no token. The reception rate fails as a signal because it follows a cloudburst
too slowly. Without a grid, the refund and the pacer took the storm from 0.953 to 0.968 viewable, and its p99 from 1,008 to 814 ms.

## In `up`

Three alternating runs of 20 s each on a 32-core guest without steal time. The nodes keep 27 of its cores busy, so it is
still short of CPU time.

| | before (`e2aa1ce`) | after (`f8f64f7`) |
| --- | --- | --- |
| `gateway_failure`, viewable | 0.893–0.940 | 0.955–0.964 |
| `gateway_storm`, viewable | 0.820–0.831 | 0.863–0.875 |
| `gateway_storm`, live for the worst 1% | 0.832–0.893 | 0.945–0.947 |
| `gateway_storm`, longest freeze, ms | 1,533–2,000 | 533–1,000 |

## A test that had passed by luck

These changes failed the test that backfills a block of about 1 MB over 2 Mbit/s. Its scenario had passed on only 3 of 16
seeds before them. The pause after a block was computed once, from the load that the block itself had just caused, and
lasted 30 s or more. The pause now follows the load each second. All 16 seeds pass, and the test runs six.
