# Power: a forecast as a price

## The problem

In days of smoke, a gateway's neighbors carry the most and run out first, while the median relay keeps half of its charge.
`smoke_days` reproduces this with the simulator's `[power]` model. Before this change, routing did not read the battery, and 11 of its 500
relays ran out, the first after 62 of 84 hours. An earlier estimate had 27% viewable. That used 90 Wh a day and the old router;
here the priced router went around the empty relays, and 99.9% stayed viewable.

## The decision

**The forecast** (`src/power/battery_forecast`) uses only the charge and a clock, which any charge controller gives. The mean drain over
24 hours cancels the sun's cycle. The deepest dip below that line is subtracted from the charge, so that a battery which balances
over a day but cannot last the night is seen. The steepest hour's drain gives a lower bound. Replaying the last day until the charge is 0 would be
more exact, but jumps by half a day when the end moves to the next night. That was not built, since a price should be continuous.

**The price** is `3 × (96 / (hours + 24))^7` idle airtimes, added to the price of a relay's transmissions. Hours left hold both the charge and the load,
so they act like a controller's integral and proportional terms. A relay that the sun recharges has no forecast, and no price.

**The source** is a file named `battery` beside `node.toml`, and no configuration key. Files reach nodes through the mesh, so a key that names a
command would have been a remote shell beside the signed releases.

**The formats** grow only for a node with a battery. A small valley without `[power]` had the same history and report, byte for byte, before and after.

## Options

The map of `smoke_days`, with the 84 hours in 28 s. Each cell is the lowest charge of any relay. All priced runs were fully viewable.

| price at 72 h; exponent | seed 1 | seed 2 | seed 3 | airtime over the cost floor |
| --- | --- | --- | --- | --- |
| No price | 11 empty, at full length | 13 empty | 12 empty | 1.20 to 1.21 |
| 1; 4 | 3.0% | | | 1.21 |
| 1; 2, times an exponential of the charge | 2.9% | | | 1.21 |
| 2; 5 | | 4.3% | 1.9% | 1.22 to 1.23 |
| **3; 7** | 6.2% | 5.4% | 3.3% | 1.25 to 1.27 |

The steepest curve has the most margin. It costs 4% more airtime while batteries are low. With it, the ten emptiest relays of seed 1 end within 3 points of each other,
so routing has little left to gain.

## Results of the price

`smoke_days` at full length. The targets are no empty battery, 0.9 viewable, and 0.99 live for the worst 1%. The last three seeds had no part in the tuning.

| seed | capacity bound, Mbit/s | empty batteries | lowest charge | viewable | live, worst 1% |
| --- | --- | --- | --- | --- | --- |
| 1 | 612 | 0 | 5.3% | 1 | 1 |
| 8101 | 607 | 0 | 6.0% | 1 | 1 |
| 8103 | 643 | 0 | 6.8% | 1 | 1 |
| 8102 | 508 | **10** | 0 | 0.981 | **0.979** |
| 8102, without the price | 508 | 11 | 0 | 0.989 | 0.999 |

Seed 8102 missed two targets, and its video was worse than without the price. Its map has a sixth less capacity toward the gateway, and prices move load
but shed none. With 75 Wh a day, 50 relays ran out one after another without prices, and 0.918 was viewable. With them 23 ran out, nearly together, and 0.878 was viewable.

## The airtime budget

Below half charge, a relay's radios may be busy for `hours left / 36` of the time. The excess fills a **virtual queue** of at most 1 s, which the relay adds to its
queue delay. So neighbors avoid it packet by packet, backfill stops, and the rate allocation sheds unwatched main streams, all as in any overload. A real limit in the
radio's scheduler was not built: it would delay watched video, and cut off the substreams once the budget is below their rate.

Seed 8102, with the 84 hours in 60 s. These runs precede the change that wakes relays less often.

| the virtual queue is in | divisor, h | its limit | empty | lowest charge | viewable |
| --- | --- | --- | --- | --- | --- |
| the route's delay only, at full length | 16; 24; 32 | 1 s | 5; 3; 1 | 0 | 0.954; 0.923; 0.916 |
| the route's delay only | 24; 32 | 3 s | 2; 0 | 0; 0.2% | 0.917; 0.905 |
| **the node's queue delay** | 24; 32; 42 | 1 s | 3; 3; 0 | 0; 0; 0.6% | 0.953; 0.943; 0.908 |
| the node's queue delay | 32; 42 | 3 s | 2; 0 | 0; 1.9% | 0.922; 0.894 |

The two places cost about the same. The node's queue delay was chosen since it also makes the map show the relay as a bottleneck.

At full length, after that change. The divisor was chosen on seed 8102, and the seeds from 8201 on had no part in that.

| seed | divisor, h | empty | lowest charge | viewable | watched | live, worst 1% |
| --- | --- | --- | --- | --- | --- | --- |
| 8102 | no budget | 8 | 0 | 0.993 | 0.997 | 0.993 |
| 8102 | 42 | 0 | 3.4% | 0.897 | 0.989 | 1 |
| 8201; 8202 | 42 | 0 | 7.0%; 7.6% | 0.989; 0.992 | 1 | 1 |
| 8102 | **36** | 0 | 1.5% | 0.931 | 0.999 | 1 |
| 1 | **36** | 0 | 7.4% | 0.997 | 1 | 1 |
| 8203; 8204; 8205 | **36** | 0 | 5.5%; 7.9%; 7.6% | 0.977; 1; 1 | 1 | 1 |
| 1, with 75 Wh a day | no budget | 18 | 0 | 0.911 | 0.913 | 0.938 |
| 1, with 75 Wh a day | 42 | 13 | 0 | 0.797 | 0.919 | 0.988 |
| 1, with 75 Wh a day | **36** | 15 | 0 | 0.818 | 0.919 | 0.964 |

## The history on disk

A restart used to cost the forecast for an hour, and its knowledge of the sun for a day. `battery-history` has the last day's readings by the wall clock, and is ignored if that
has gone back. A host without a clock that runs while it is off takes the outage for no time. The simulator does not model the file.

## What stands in the way

1. **With 75 Wh a day, 15 relays still run out** (known issue 425). A relay would have to start shedding about a day earlier, and nothing tells it how long the smoke will last.
   A divisor that large would cost seed 8102 its target of 0.9 viewable, which 42 already misses.
2. **Shed footage waits in the spools** until the batteries recover, so the saved ratio at the run's end equals the viewable one.
3. **A large price that all routes share may hide congestion upstream**, because the router weighs surcharges by their ratio. Low batteries
   together with an overload were not measured.
