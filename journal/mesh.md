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
clearly in `weather`. That suggested local congestion beside a gateway.

## Tracing the overtaken blocks

A trace of every packet that left a relay with under 10 ms to its due time showed two things. Relays beside a gateway sent
the same packet 10 to 30 times with no silence at all, because each stray frame that crossed a fade drew an ack. And the
few relays nearest each gateway ran at 80 to 100% while the valley's load was a third of the bound, because progress to
the twelfth power prefers them although every neighbor of a gateway is one hop from it.

Each mechanism by itself, on 12 s of rain over one gateway of the full valley (one seed, 24,000 blocks):

| change | blocks overtaken | p99 ms | airtime |
| --- | --- | --- | --- |
| None | 247 | 698 | 1.339 |
| Stray frames count as silence | 487 | 766 | 1.361 |
| Copies of an ack that the sender keeps asking for | 9 | 616 | 1.287 |
| A fifth of the last hop's distance, and steps to any neighbor of the gateway | 59 | 686 | 1.332 |
| The gateway link's silence is advertised as queue delay | 52 | 718 | 1.328 |
| All four | 24 | 600 | 1.295 |
| All four, with twice the proportional price | 5 | 580 | 1.311 |

So the earlier guess was half right. Detecting hidden fades hurts by itself, since the traffic then converges on the one
nearest relay. With the rest in place it helps: on two seeds, 5 blocks were overtaken with it and 12 without. Ack copies
matter most, because a fade of the reverse direction alone used to idle a working link into the gateway and duplicate its
packets.

Unlimited copies collapsed the mesh: at 20 Mbit/s they filled the gateway's transmitter, and load 0.7 gave 0.19 viewable.
They now stop at 1.5 ms of backlog. On half a valley with 3.3 ms hops, a relay's 0, 6, 12 and 24 copies gave 1.377, 1.283,
1.253 and 1.242 of the cost floor: they cost less than the duplicates that they prevent. They do raise `link_loss.realized`
above the mean, since they are sent into fades on purpose.

## Packets that die with a relay

`relay_failures` then stood at 0.990. Every lost block lacked symbols that a failed relay had acked and not passed on.
Half a valley, six failures in 16 s, mean of four seeds:

| design | video lost, 1/10,000 | airtime |
| --- | --- | --- |
| 10% repair, weighted toward the start of the GOP | 42 | 1.255 |
| The same, leaving a silent gateway link sooner | 43 | 1.256 |
| The same, and senders retain acked packets beside a gateway only | 22 | 1.263 |
| The same, retaining everywhere | 5 | 1.336 |
| One repair symbol, retaining everywhere | 21 | 1.236 |
| The same, with copies of probes before a resend | 26 | 1.189 |
| The same, with 48 copies and a longer retention | 8 | 1.197 |

Repair alone bought about a quarter less loss per 2% of airtime, and left the full scenario at 0.994 to 0.998. Shorter
waits and smaller batches bought no more. Retention is cheap only with probe copies, which tell a 100 ms fade from a dead
neighbor. It must end under load: in `overload` it cut goodput from 0.82 to 0.75, so it stops at a price of 12.

Spreading a keyframe over its block cut the loss at a failure by 20 to 40% in two noisy comparisons, at no cost in latency.

A second repair symbol stayed, for the ordering rule rather than for failures. With one, two valleys lost 2 and 1 blocks of
120,000, and the first missed 0.9999; with about two it lost none, and p99 fell by 9 ms, for 4% of airtime. Two of four fresh seeds
still missed 0.9999, by two and three blocks, so keyframe blocks, whose loss costs a whole GOP, got 2.5% more.

## Block duration

Once overtaking by congestion was gone, the last overtaken blocks followed a change of duration, such as 366 ms and then
200 ms. The price that sets the duration now falls slowly. Reaching 400 ms at a price of 6.5 rather than 8 cut the loss at
the onset of rain from 9 to 3 parts in 10,000 (four seeds, with a lower score exponent in the second), and cost the most
loaded valley 13 ms of p99.

On `chain_86_percent` a long fade bunches two blocks, and a later fade lets the second pass. Keeping a link's frames in
order would fix that and allow one-frame blocks, but it holds a later block back for an earlier one, which promise 2 rules
out. Instead a block that decodes overdue lengthens the next ones: over 32 seeds, 1.0 blocks of 600 were lost per run
without that and 0.1 with it, for 60 ms of p99. A 300 ms queue advantage for essential keyframes had made them overtake the
block before; it is now 50 ms, except in a long queue.

## Larger bursts from the camera

To save relays' wake-ups, a camera held a block's early frames until it had 12 or 24 symbols. Polls per forwarded frame
fell only from 0.95 to 0.90 and 0.88, for 8 ms of p99. A radio sends five frames per millisecond, so a burst spreads over
several ticks anyway, and retries split it further. It was not kept.

## Two defects that only slow links showed

- A link whose round trip exceeded the initial 20 ms timeout probed before every ack, so every sample was ambiguous and the
  timeout never grew. Twelve hops of 20 ms without retries delivered 0.17 on time; taking the fourth ambiguous sample in a
  row, and growing a restarted window by 4 per acked frame, gives 0.98.
- A camera whose own radio was slower than its video queued everything, and delivered nothing for 10 s until the price
  caught up. It now sheds on its own backlog.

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
The default delivered 0.99997 and 0.99987, with none. [congestion.md](congestion.md) has the rest.

## Redundancy without link retries

This first model was later [replaced](redundancy.md). The camera fitted a beta distribution to the share of each block that arrives. Its tail is too thin for 100 ms fades,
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

## A reserve of slack

In the valley, a block that was nearly overtaken had usually taken about 200 ms, and its successor 30. Waiting a quarter
of the slack at each silence spends it all, and the losses that follow cost a round trip each whatever is left. Lost
blocks are too rare to tune on, so the measure here is how many blocks decode less than 75 or 100 ms before their successor.

128 relays, 24 cameras and 12,000 blocks, each change by itself. Airtime varies by about 0.01 between runs.

| change | within 100 ms | p99 ms | airtime |
| --- | --- | --- | --- |
| None: wait a quarter of the slack | 122 | 330 | 1.264 |
| Wait a sixth | 34 | 305 | 1.287 |
| Wait half of the slack beyond 80 ms | 54 | 316 | 1.261 |
| Wait half of the slack beyond 100 ms (kept) | 14 | 301 | 1.269 |
| Wait half of the slack beyond 120 ms | 3 | 287 | 1.287 |
| A retry avoids the neighbor that lost it | 96 | 330 | 1.295 |
| With under 100 ms of slack, send on a silent link | 98 | 329 | 1.265 |
| Detour after 2 ms of silence, not 20 | 113 | 329 | 1.265 |

The full valley, 120,000 blocks, each row adding to the one before:

| change | within 50 ms | within 75 ms | p99 ms | airtime | relays' frames, millions |
| --- | --- | --- | --- | --- | --- |
| None | 19 | 159 | 359 | 1.243 | 112.7 |
| The 100 ms reserve | 0 | 19 | 334 | 1.263 | 114.9 |
| One repair symbol instead of two | 10 | 42 | 337 | 1.220 | 111.9 |
| Below a price of 3, no 20 ms minimum on a silent gateway link | 1 | 8 | 336 | 1.215 | 110.3 |

The last row also has the relays' bids. It came from tracing the slowest symbols that were left: nearly all had lost
their time on the last hop. `weather` had no lost block with the first two changes, and `funnel` none with all three.
The cost is in `funnel`, whose 400 ms blocks now wait longer: its p99 was 705 ms, against 655 to 676.

Left: when the target duration changes within a GOP, its last blocks can have only 4 or 5 frames. They were four of the five
nearest misses. [peers.md](peers.md) has the rule that replaced the lengthening after an overdue block.
