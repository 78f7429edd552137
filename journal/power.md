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

## Results

`smoke_days` at full length. The targets are no empty battery, 0.9 viewable, and 0.99 live for the worst 1%. The last three seeds had no part in the tuning.

| seed | capacity bound, Mbit/s | empty batteries | lowest charge | viewable | live, worst 1% |
| --- | --- | --- | --- | --- | --- |
| 1 | 612 | 0 | 5.3% | 1 | 1 |
| 8101 | 607 | 0 | 6.0% | 1 | 1 |
| 8103 | 643 | 0 | 6.8% | 1 | 1 |
| 8102 | 508 | **10** | 0 | 0.981 | **0.979** |
| 8102, without the price | 508 | 11 | 0 | 0.989 | 0.999 |

Seed 8102 misses two targets, and its video is worse than without the price. Its map has a sixth less capacity toward the gateway, so it is
probably the first case below.

## What stands in the way

1. **Prices move load, and shed none** (known issue 425). With 75 Wh a day, no price that was tried lasts. Without prices 50 relays ran out one after
   another, and 0.918 was viewable. With them 23 ran out, nearly together, and **0.878 was viewable, which is worse**. The next step is for a relay whose forecast stays
   short to limit its airtime, so that cameras fall back to their substreams.
2. **A camera node has no reserve mode.** It reports its battery, and saves nothing. Stills need a stall cause of their own,
   so that no viewer takes one for live video, and the simulator gives cameras no battery.
3. **The history is in memory.** In the first night after a start, even in clear weather, a relay forecasts about 70 hours and is priced accordingly.
4. **A large price that all routes share may hide congestion upstream**, because the router weighs surcharges by their ratio. Low batteries
   together with an overload were not measured.
5. Wake-ups cost a busy relay 0.8 W, a quarter of what it can spend above its idle power.
