# When blocks lengthen

## Problem

A longer block is overtaken less often, and its first frame waits longer. Version 0.3.0 lengthened blocks from a route price
of 4.6. No threshold met all targets: at 4.6 the valley's p99 in `up` was 365, 493 and 452 ms on three seeds, and at 5.25
more blocks were lost to weather and failures. A price is a sum over hops, so a far camera on a busy map has a steady price of
5 to 6 with nothing wrong. The same price stopped backfill, and `camera_outage` missed its saved ratio on seed 731904 (0.99987).

## What overtook blocks

The first guess was that cameras learn of a pile-up too late. Six hard cases of "kill the 10 busiest relays, then pause three
of a gateway's neighbors" tested it, with the victims fixed so that every variant met the same failure. Blocks overtaken:

| change, with the threshold at 5.25 | overtaken |
| --- | --- |
| None; with the threshold at 4.6 | 127; 98 |
| Extend the block that is filling | 103 |
| And pass a price rise on at once, instead of every 50 ms | 115 |
| And the gateway warns of three late symbols | 161 |
| Extension, and a relay whose candidates are all silent advertises that as queue delay | 47 to 97 |
| Extension, and a packet at its detour limit no longer blocks the queue | 46 |
| Extension, and routes avoid a neighbor after 250 ms without an ack, instead of 600 | 8 |

Faster signals gained nothing, so the guess was wrong. Tracing single packets showed why: they sat for 400 ms in a relay whose
five forward neighbors had died, behind a packet with no detour left, until the links were declared down. Delays of 130, 180
and 350 ms did about as well as 250. These cases were chosen because the old code failed on them, so the table overstates the
gain. On twelve such cases, these included, 0.3.0 lost 57 of 10,000 and a first version with a threshold of 7 lost 71, which is
within the noise; it had more queue drops. The scenario itself is compared below.

A fade also lasts 250 ms, about 44 times a second in the valley. So probes have copies from 150 ms, the link counts as failed
for telemetry only at 600 ms as before, and sole links are exempt. Links to gateways are exempt too: with them included, a
gap after a gateway's radio failed was reported as `radio_loss`.

## The threshold

With that fixed, the price threshold could rise. `simulate` with `radio.hop_delay_ms = 3` predicts `up` well (487 against
493 ms on seed 731904), and the remaining figures use it. Weather is the first 24 s on three seeds.

| blocks lengthen | valley p99 on seed 731904, ms | weather, lost per 10,000 |
| --- | --- | --- |
| From a price of 4.6 | 487 | 5.2 |
| From 6 | 387 | 3.7 |
| From 7 | 358 | 11.7 |
| From 7, or on a lateness warning | 404 | 3.3 |
| And the open block is extended | 382 | 1.9 |
| From 7, or on a warning with 30 ms of tolerance and a longer hold | 356 | 6.0 |

The warning measures what the price only suggests, and it suits rain, which persists. With a tolerance of 15 ms, `up` gave a
valley p99 of 352 to 362 ms, but missed `weather` on two seeds of three (0.9988, and 0.9942 on a disturbed host). The
overtaken blocks often lasted 333 ms, not 400: dividing a GOP evenly rounded every target below 395 ms down, and the held price
had decayed within a second. Weather for 48 s, on 9 to 16 seeds per row:

| change | lost per 10,000: mean, worst |
| --- | --- |
| None | 2.7, 5.1 |
| The held price decays by 0.4 a second instead of 0.75 | 1.7, 3.0; on other seeds 2.6, 8.6 |
| Blocks may exceed a short target by 40% instead of 10% | 3.0, 8.5 |
| No tolerance for lateness, which also raises the valley's p99 to 405 ms | 3.5, 10.1 |
| A warning holds the price at 11 | 4.7, 20.5 |
| A packet that has failed three times on a gateway's link goes sideways | 4.7, 17.7 |
| Decay of 0.5, an excess of 30%, and a warning holds 10 (kept) | 1.9, 7.9 |

The means follow rare events in which rain saturates a gateway's neighbors, so rows differ by less than their noise. The kept
design was therefore compared with 0.3.0 on other seeds:

| | seeds | 0.3.0 | kept |
| --- | --- | --- | --- |
| `weather`, lost per 10,000: mean, worst | 16 | 3.2, 9.7 | 1.9, 7.9 |
| `relay_failures` for 32 s, the same | 10 | 14.3, 76.8 | 7.5, 21.4 |
| `funnel` with synchronized keyframes, the same | 2 | 3.9, 4.0 | 5.0, 7.3 |
| `valley` p99, ms | 2 | 352, 495 | 355, 372 |
| `valley` airtime over the floor | 2 | 1.255 | 1.258 |

The cost is in the valley's p99.9, since a warning lengthens that camera's blocks for 6 s.

## Backfill

Its share of the video's rate was 1 - price / 7, which is 0.14 at a price of 6. It is now exp(-price / 4.5), which is about
the same below 4 and 0.26 at 6. `camera_outage` then saved everything on seed 731904, and `overload_recovery` still took 2 s.

## In `up`

The kept design gave `weather` 0.99994 to 0.99997 on three seeds, and the valley a p99 of 419, 370 and 369 ms. On a
slower host it was 407, 372 and 407 ms. The first is the scenario's own seed, which had 362 ms before the longer hold, and 365 ms in 0.3.0. So the hold trades the valley's margin
for delivery in rain. Not tried: a short hold after a lone warning, and a long one only when warnings repeat.
