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
| Only cameras whose price limit is over five times their rate do | 0.87 | 0.85 |

The depth of that cut decides promise 5 when failures overload slow radios. Of the audit's 36 `overload` schedules, 14 had a
`slow_reroute` with a cut to 65%, and 2 with a cut to 30%; those 36 were also used to choose it. Part of that gain is that
the video is now shed, and reported so, instead of being sent and thinned. The table's last row is for 65%; a cut to 45% gave
0.78 at the pass, and 30% was not run there. Making every admitted keyframe essential after a drop, or halving the interval
between essential ones, gained nothing.

The deep cut has a cost. On seed 440990 of `relay_failures`, the failures overload one gateway for 3 s; unwatched cameras shed
188 blocks, and the run misses its targets. Waiting for a second report of drops saved few of them, and raised the audit's
failures to 4 of 36.

It has a second cost, found last. The goodput plot gave 0.85 at a load of 1.0 before the cap existed, and gives 0.70 now. In so
mild an overload the price probably stalls under 18, where ordinary cameras still cap themselves. [Bids](#bids) replaced the cap.

Queue limits of 450 and 650 ms made `overload_recovery` fail with 302 violations, because the delays of several queues add
up to more than 2 s. Limits of 200 and 300 ms dropped packets after a relay failure that would have drained (13 blocks never
decoded, against 1 with 100 ms more). Tolerating 120 ms more while the price was low kept it low, as the
[audit](audit.md) found, so the tolerance now lasts 500 ms. Dropping overdue packets at 100 ms gained nothing, and was removed.

Unwinding the integral from a load of 0.7 with a gain of 6 recovered from a throttle in 2 s every time, but set off a cycle
in steady overload (0.757). From 0.45, recovery takes 2 or 3 s; a camera that has shed must wait for its next keyframe anyway.

## Bids

The cap treated two symptoms of one design fault. A relay did not know which packets mattered, so its drops spoiled every
block. And it did not know how high its price had to go, so it crept through the 20 to 35 units in which no camera sheds.

Both are known at the camera: each block has a price above which it would be shed. Packets now carry that bid. A relay drops
the lowest bid in its queue, and raises its price in proportion to the distance from the bids that it drops.

"Schedules" below are the audit's `overload` profile, simulated, and a failure is a run with a `slow_reroute`.

| design | goodput at load 1.0 | failed schedules of 36 |
| --- | --- | --- |
| The cap | 0.700 | 2 |
| No cap; the lowest bid is dropped | 0.846 | 17 of the 28 that finished |
| And the price rises by 0.5 × the distance per second | 0.841 | 5 |
| 1.5 × | 0.837 | 2 |
| 3 × | | 2 |

The other runs of the second row aborted. Boost 1.81's `devector` has a wrong assertion on inserting before a single element,
which removal from the middle made frequent. The released queue could hit it too.

**The onward price.** The soft minimum ignored queues, but forwarding does not, so a cheap neighbor with a long queue hid the
price of the neighbors in use. Taking the mean under the real weights, where higher, cut failures from 4 to 2 of 64, which is
within the noise, and blocks that never decoded in `overload_recovery` from 1,028 to 793.

**Moving between gateways.** `relay_failures`, seed 440990, first 22 s, with bids:

| switches per second and km of gain | viewable | `overload`, goodput |
| --- | --- | --- |
| 0.02 | 0.9968 | 0.83 |
| 0.06 | 0.9984 to 0.9994 | 0.38: the cameras oscillate between the gateways |
| 0.01, plus 0.25 × exp(-the other's price / 3) (kept) | 0.9997; 1.0 with the onward price | 0.83 |

That rule broke `funnel` with synchronized keyframes (0.85 viewable; 1.0 before). Between bursts the price dips, each gateway
looked idle in turn, and the cameras swung between them every 5 s. I first suspected the queue limit, but 280 ms more changed
nothing. The rule now uses the other gateway's peak price of the last seconds, which gave 0.9995 to 0.9999 on three seeds.

**A long queue after a failure.** `relay_failures` then missed on a fresh seed (348620, 0.9937), all in the second after the
busiest relays died. Their upstream neighbors each had one candidate left, often the same one, and kept sending into its queue of
400 ms. A detour was allowed only when every candidate was silent. Blocks lost in the first 8 or 9 s:

| change | seed 348620 | seed 32 |
| --- | --- | --- |
| None | 239 | 20 to 41, in 24 s of similar builds |
| Silent candidates no longer lower the onward price | 131 | 6 |
| And queues raise that price | 70 | 6 |
| Instead, a detour around a queue of over 80 ms | 7 | 0 |
| Over 40 ms | 1 | 0 |

The price is too slow for this: it takes half a second to reach a camera. The detour is kept, from 60 ms. In `overload` it
turns 4 to 5% of hops into detours, which costs 4% more airtime and about 30 ms of p99, but no goodput on its own seed. Lengthening blocks from
a price of 4 also seemed to help (21), but probably because it changes which relays are the busiest, and so which ones die.

On slow radios the detour did harm. In `Overload.CostsTheEndsOfGops`, 60 ms is ten packets, and 18% of all hops were detours.
Mean viewable over 96 seeds was 0.773, and 0.844 or 0.828 with no detour above a route price of 10 or 16. But a failure's
transient reaches prices over 10: on one of ten seeds of `relay_failures`, 59 blocks were overtaken with a limit of 10, and 6
with 14. The limit is 14. With a limit of 10, `overload`'s detours fell from 3.6% to none, and its airtime from 1.34 to 1.29.
With the limit, `overload_no_retry` across machines failed promise 4 in three runs of four (97.7 to 98.98% decoded, with 24,000 to
36,000 queue drops). Without it, on other machines, three runs passed (99.03 to 99.98%, 0 to 19,000 drops), so the limit applies
only with unlimited retries. `simulate` shows no such drops either way, so the cause is not proved.

**The circuit breaker.** With the audit's throttles [restored](test-waivers.md) to as little as a fifth, 11 of 96 schedules
failed. In the traces the camera's price stayed at 15 to 20 for seconds while every block lost symbols: a block is spread over
several paths, the price is their mean, and a relay that has priced itself out unwinds within 0.3 s and is flooded again. Only
the gateway knows that nothing arrives, so feedback now says which block was last delivered. On 52 schedules:

| when blocks stop arriving | failures | mean of the longest gap, shed video included | viewable |
| --- | --- | --- | --- |
| Nothing | 7 | 7.2 s | 0.692 |
| Only essential keyframes | 0 | 7.4 s | 0.683 |
| Every keyframe, alone | 0 | 6.9 s | 0.684 |
| The same, but only on the evidence of feedback (kept) | 0 | 7.0 s | 0.688 |

So the breaker barely shortens the gaps in which even keyframes do not fit. It stops the camera from spending airtime on blocks
that cannot arrive, and reports them as shed. Of 151 fresh schedules one failed, for another reason: with two archive nodes
down, the connected gateway and the one without a wire advertised the same distance.

These gained nothing measurable, on 48 to 64 schedules each: dropping essential keyframes from a queue of 900 ms, limiting how
fast the camera's price falls, and ending the transient tolerance after 250 ms.

**Stability.** With all of this merged, `overload_no_retry` fell from 0.60 to 0.37: the price swung between 10 and 45 every 5 s.
Pacing adds 0.6 s to that loop. Turning off any one of the fast moves, the breaker, the rise toward the bids or the fast unwinding
ended the cycle, so the margin was small. My first guess, that the proportional terms were too strong, was wrong: smoothing the
price at the camera made every variant worse. That added lag then served as a test of the margin:

| dropped airtime counts as load | goodput | with 1.5 s of added lag |
| --- | --- | --- |
| Twice | 0.36 | 0.34 |
| Twice, but only for bids 2 above the price | 0.55 | 0.34 |
| Not at all (kept) | 0.55 to 0.57 | 0.51 to 0.54 |

These are the first 6 s after warm-up, when the ratio is still settling. Dropped airtime kept raising the price for as long as
cameras took to respond, far past the bids. The bids already say how large the overload is, so the term is gone. The unwinding gain
went from 5 to 3, which left recovery at 2 s.

**After an outage.** A camera kept queueing while it had no route, and on its return sent 1.5 s of stale blocks, whose bids were
as high as fresh ones'. Four cameras behind a link that was two thirds full lost 3 to 4 s more. Spooling only, from 1 s without
a route, cut that to 0 to 2 s on 12 seeds.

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
