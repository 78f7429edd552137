# Overload: price, drops and shedding

Unless a line says otherwise, a figure is one run of `ridgeline simulate` on half a valley: one gateway, 200 cameras and 880
relays at a load of 1.2.

## The problem

The first design reached 0.36 of the bound in `overload`, and watched cameras were 0.31 viewable. Its on-time ratio swung
between 0.05 and 0.6 every 3.3 s.

| price | `overload`, 12 s: goodput over bound | `overload_recovery` |
| --- | --- | --- |
| Integral and cubic terms only | 0.329 | 29 `slow_reroute` |
| Plus 60 per second of queue beyond 0.1 s | 0.305 | no violation in 35 s |
| Plus 25 instead | 0.388 | one `slow_reroute` in 60 s |

Steepening the queue term was the wrong guess. A queue integrates excess load, and a camera's rate falls by e per 6 units of
price, so 47 units per second of queue made a loop of about 8 rad/s. The price takes up to a second to reach a camera and
change what it sends, which allows about 0.6 rad/s. The queue already steers neighbors through the advertised delay, so the
price does not need it.

## The design

Three changes went in together, with the [link changes](mesh.md#tracing-the-overtaken-blocks), and gave 0.805 with every
watched block viewable:

1. The price is mostly an integral of offered load, with a weak, capped queue term.
2. Relays bound their queues by priority. A slow loop then cannot hurt watched cameras or each camera's essential keyframe.
3. The dropped airtime counts as load, since a bounded queue no longer shows how large the overload is.

They were not measured one at a time. One change at a time from that point:

| change | goodput over bound |
| --- | --- |
| None | 0.805 |
| Half the integral gain | 0.829 |
| Twice the price per e of rate | 0.821 |
| Target load 0.90, not 0.95 | 0.783 |
| Queue delay / 0.4 s in the integral, not / 1 s | 0.779 |
| Queue delay / 3 s | 0.826 |
| A third of the weight on drops | 0.822 |
| Queue limits of 300 and 500 ms, not 200 and 350 ms | 0.813 |

Every slower or weaker setting gains a little in the steady state and loses in a sudden overload. With shedding off, the
same map carried a load of 0.84 without losing a block. Headers, acks and one repair symbol leave about 0.89.

Over 24 s, the 126 unwatched cameras that shed got 0.41 to 1.48 Mbit/s, with a Jain index of 0.93. The quarter with the
longest delay got 15% less than the quarter with the shortest, since a route's price includes every hop's.

## Sudden overload

Dropping 5% of the packets spoils about 40% of the blocks, yet raised the price by under 1 per second. At a pass of three
relays, at 0.8 of its capacity and with every camera watched:

| drops in the integral | viewable | blocks that never decoded | goodput in steady overload |
| --- | --- | --- | --- |
| 2 × share | 0.70 | 288 | 0.822 |
| 3 × √share | 0.80 | 13 | 0.818 |
| 6 × √share | 0.84 | 9 | 0.805 |
| 10 × √share | 0.81 | 17 | 0.787 |

A weight of 5 on the square root looked safe on this map. On the full `overload` it started a 3 s cycle on one seed of three,
and goodput fell to 0.47. So half a valley was not a sufficient test: two gateways add a loop. The weight is linear again.

The real trouble at the pass is that a watched camera sheds only from a price of 43. Three more attempts:

| design | pass, viewable | full `overload`, goodput |
| --- | --- | --- |
| Linear weight | 0.73 | 0.84 |
| The integral speeds up after 1 s of continuous drops | 0.73: drops there are intermittent | 0.84 |
| Every camera cuts its own rate on a drop notice | 0.83 | 0.69: the cuts keep the price low, and take over as a sawtooth |
| Only cameras whose price limit is over five times their rate do (kept) | 0.87 | 0.85 |

The depth of that cut decides promise 5 when failures overload slow radios. Of the audit's 36 `overload` schedules, 14 had a
`slow_reroute` with a cut to 65%, and 2 with a cut to 30%; those 36 were also used to choose it. Part of that gain is that
the video is now shed, and reported so, instead of being sent and thinned. The table's last row is for 65%; a cut to 45% gave
0.78 at the pass, and 30% was not run there. Making every admitted keyframe essential after a drop, or halving the interval
between essential ones, gained nothing.

The deep cut has a cost. On seed 440990 of `relay_failures`, the failures overload one gateway for 3 s; unwatched cameras shed
188 blocks, and the run misses its targets. Waiting for a second report of drops saved few of them, and raised the audit's
failures to 4 of 36. Moving cameras to the other gateway faster is untried.

It has a second cost, found last. The goodput plot gave 0.85 at a load of 1.0 before the cap existed, and gives 0.70 now. In so
mild an overload the price probably stalls under 18, where ordinary cameras still cap themselves. That is not traced or fixed.

Queue limits of 450 and 650 ms made `overload_recovery` fail with 302 violations, because the delays of several queues add
up to more than 2 s. Limits of 200 and 300 ms dropped packets after a relay failure that would have drained (13 blocks never
decoded, against 1 with 100 ms more). Tolerating 120 ms more while the price was low kept it low, as the
[audit](audit.md) found, so the tolerance now lasts 500 ms. Dropping overdue packets at 100 ms gained nothing, and was removed.

Unwinding the integral from a load of 0.7 with a gain of 6 recovered from a throttle in 2 s every time, but set off a cycle
in steady overload (0.757). From 0.45, recovery takes 2 or 3 s; a camera that has shed must wait for its next keyframe anyway.

## Without retries

`overload_no_retry` gave 0.07. Essential keyframes were whole 1 s blocks, and all cameras sent them in the same GOP. A
keyframe alone, at a random phase, gave 0.13. The cause of the rest was a send ratio stuck at 8
([redundancy.md](redundancy.md)). With that fixed, and with drop notices, it gave 0.59. The notices exist because a relay
that drops every packet of a class has none left to mark; their gain by itself was not measured.

## Not built

- **Acks on data frames.** Video flows one way, so an ack almost never finds a frame to ride on. Prices and routes ride on
  the acks instead.
- **Shorter headers.** A full frame has 38 bytes of header and tag; the most that could go is about 0.5% of airtime. Routes
  on every ack cost about 1.3%.
