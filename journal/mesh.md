# The mesh: link retry, estimation, prices and redundancy

Every figure is one run of `ridgeline simulate` on the scenario's own seed, unless it says otherwise. Losses in the valley
come in a few short episodes per minute, so counts of lost blocks between about 8 and 50 are within noise.

## Link retry

A missing ack is ambiguous: the data may be lost, or only the ack. Resending elsewhere in the second case duplicates the
packet for the rest of its route. Each packet therefore carries the time at which the stream's next block would overtake
it, and waits for evidence for a quarter of what is left. Early frames of a block wait long and are rarely duplicated;
late ones move at once. The first version gave, on `valley`, 8 overtaken blocks of 120,000, a p99 of 371 ms and 1.178 of
the cost floor. No other kind of loss occurred.

Attempts to remove the rest:

| variant | `valley` blocks lost | p99 ms | airtime | `weather` on time, first 25 s | kept |
| --- | --- | --- | --- | --- | --- |
| First version | 8 | 371 | 1.178 | 0.990 | |
| Wait a sixth of the slack; two repair symbols | 78 | 338 | 1.267 | not run | no |
| The same, and treat mostly-lost batches as silence | 34 | 333 | 1.271 | 0.973 | no |
| First version, and treat mostly-lost batches as silence | 30 | 366 | 1.181 | 0.969 | no |
| The same, never sending on a silent gateway link | 188 | 370 | 1.186 | 0.949 | no |
| First version with the new price, sending on a silent gateway link from 35% utilization, not 70% | 46 | 375 | 1.177 | 0.991 | |
| The same, leaving that link after 25% of the slack, not 15% | 16 | 375 | 1.176 | 0.992 | yes |

The wrong guess was that fades hide behind the 5% of frames that they let through, so that packets should leave such a
link sooner. Every change that moved traffic off a gateway link sooner, or added traffic, made things worse, most
clearly in `weather`. That suggests that the episodes are local congestion beside a gateway, but they have not been
traced. Tracing one is the next step toward the `valley` and `weather` targets.

## Link estimator

`valley`, 15 s, first version:

| `link_estimator` | blocks lost of 30,000 | p99 ms | airtime over floor |
| --- | --- | --- | --- |
| `data`: beacons as a prior, then acked data averaged over 5 s | 1 | 370 | 1.184 |
| `beacon`: beacons alone, shrunk toward 0.8 | 0 | 372 | 1.194 |

They are nearly equal, because skipping silent neighbors does the fast work in both. `data` is the default: it costs
about 1% less airtime, and it measures the direction and frame size that video uses, while beacons are up to 5 s apart.
They have not been compared in `weather`.

## Splitting by price

`valley`, 15 s: `forwarding = "greedy"` delivered 0.538 of the video on time and 0.146 viewable, with 180,000 queue drops.
The default delivered 0.99997 and 0.99987, with none. `redundancy = "total_loss"` has not been measured.

## Overload

| price | `overload`, 12 s: goodput over bound | `overload_recovery` |
| --- | --- | --- |
| Integral and cubic terms only | 0.329 | 29 `slow_reroute`; recovery 2 s |
| Plus 60 per second of queue beyond 0.1 s | 0.305 | no violation; 1 s (35 s run) |
| Plus 25 instead, with the integrator's input capped and fast unwinding only below 35% load (kept) | 0.388 | no violation; 2 s (35 s run) |

The last row also had the rejected mostly-lost-batches rule. Over the full 60 s, the kept price gave 0.362, and
`overload_recovery` still had one `slow_reroute`, of 6.3 s. The target of 0.70 is far off. In the first row the
on-time ratio swings between 0.05 and 0.6 with a period of about 3.3 s, so the loop from price to shedding oscillates.
Untried: smoothing the price at the camera, dropping overdue packets sooner, and strict priority for watched cameras.

## Redundancy without link retries

The camera fits a beta distribution to the share of each block that arrives. Its tail is too thin for 100 ms fades,
where one fade costs several blocks. On a 12-hop chain with 100 ms bursts, three cameras and 100 s runs:

| modeled failure rate | runs that violate promise 4 |
| --- | --- |
| 0.002 | 2 of 10 |
| 0.0003, and longer blocks preferred | 1 of 10 |
| 0.0001 (kept; up to 11% more airtime on such a route) | 0 of 13, but then 296 of 300 blocks in the promise test |
| 0.0001, and a link's window restarts at 4 frames after 100 ms of silence (kept) | 0 of 10; the worst decoded 297 of 300 |

The last change stops a relay from sending its whole backlog into a fade that happened to pass one probe. The margin at
100 ms is still thin: pooled over those ten runs, 99.7% of blocks decoded.

A relay holds frames while its only next hop is silent. That is not a retransmission, but it lowers route loss:
`chain_30_percent` loses about 23% of symbols instead of 30%. The promise test therefore raises link loss until the
measured route loss is between 20 and 30%. Holding also delays blocks: with 100 ms bursts and 30% route loss, a 300 s run
decoded 99.3% of blocks but delivered 97.6% on time (modeled failure rate 0.0003).

## Real time: the gateway must be scheduled

The first `up` of the valley delivered 37% on time with idle cores to spare. Relays were punctual, but each gateway's
radio thread polled only 34 times a second: it needs over half a core, and had a fair share among hundreds of runnable
relays. Its late acks looked like fades on every link into it. Running relays and cameras at a lower priority, and
nothing else, gave 100% over 5 s.
