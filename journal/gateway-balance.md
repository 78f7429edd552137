# Slow prices and balanced gateways

This continues [priced routing](priced-routing.md). Figures are from `simulate`, one run each, and a cell is viewable; worst 1%. The link
layer changed meanwhile, so only figures within one row or table compare. Near saturation, equal designs differ by about 0.03 viewable.

## The problem

**`state` is feasible.** After its surge and throttle it needs 0.48 to 0.50 of the limit (`capacity --limit-only --at-s 10`, four seeds),
but the linear program gets that by loading all 21 gateways equally. Samples of every node, four a second, showed the rest:

- Before the throttle, the gateway beside the cluster had 193 cameras and last hops that were 85% busy. The next one had 111, at 62%.
- Afterwards it could carry about 125. The others took 3 to 4 s to leave, and the allocator sheds after 1 s.
- Balance within one gateway was not the cause. A map with one gateway was fully viewable at 0.85 of its limit.

**Long branches oscillated because the price was noisy.** A capped factor multiplied the immediate price, which swung between 4 and 20
within 0.5 s in `sparse_mesh_ptz_sweep`. At the cap it still could not outweigh some maps' second branch.

## The design

| part | rule |
| --- | --- |
| Load price | 20 × utilization⁶ + 40 × utilization × queue delay in seconds |
| Price | (1 + its mean over 4 s + 0.08 of its present value) × √(1 + queue delay / 100 ms) − 1 |
| A gateway's cost | Distance and airtime surcharge + the nearest gateway's distance × (1.1 ln(1 + congestion surcharge / 3 km) + 3 ln(1 + delay / 300 ms)) |
| Other gateways | They count with their peak of the last 8 s, since their prices arrive late. |
| Moves | Up to half of the cameras that gain move at once, and as many again every 4 s. |
| Order | A block's last symbol waits until its predecessor is confirmed by the previous gateway. |

## What each change gained

"Three gateways" is a cut of `state` with 770 relays, 210 cameras and the same throttle. "Two gateways" has 520 relays, and steps to about 0.8 of its limit.

| change | map, seed | before | after |
| --- | --- | --- | --- |
| An additive lasting price with a far higher cap | `sparse_mesh_ptz_sweep`, 4 | 0.55; 0 | 0.94; 0.58 |
| The mean load price instead, with the exponent 20 instead of 14 | One gateway at 0.89 of its limit | 0.988; 0.83 (old price) | 0.998; 0.83 |
| A queue's price of 40 instead of 100 | Overloaded valley of 80 relays, six seeds | 0.70 viewable | 0.75; 0.74 with the old price |
| The new cost and moves, with a delay weight of 0.7 | Three gateways, 2 and 3 | 0.983; 0.76 and 0.959; 0.64 | 0.997; 0.91 and 0.973; 0.70 |
| Load in units of the nearest distance, not of 35 km | The overloaded valley | 0.645 viewable | 0.655 |
| A bypass's price weight of 0.6 instead of 0.15 | Overload without link retries, three seeds | 0.58 viewable | 0.61 |
| A delay weight of 2 | Three gateways, 3 and 5; two gateways | 0.981, 0.982; 0.941 viewable | 0.995, 0.996; 0.983 |
| Waiting for the predecessor | The same: overtaken blocks | 12, 9; 4 | 3, 5; 4 |
| A delay weight of 3 | The same: viewable | 0.995, 0.998; 0.989 | 0.999, 0.9995; 0.998 |

A fluid model of `state`'s cameras and gateways chose the form of the moves: a share at once, a slow integral, and a long memory of peaks.
It preferred a small delay weight, and the simulator did not. Two overloaded gateways gave 0.40 viewable against 0.38, and synchronized keyframes stayed at 1.

## What failed

| option | result |
| --- | --- |
| Moving at once for any gain above a threshold of up to 20 km | Four gateways: 0.985 fell to 0.90 to 0.98. The cameras overloaded a neighbor whose price they had not heard yet. |
| Beacons when a surcharge changes by 30% | `link_rates`: 0.99 to 0.70, since a beacon is one unicast per neighbor. At 20% they gave three gateways at most 0.01, for 2.3 times the beacons. |
| A bypass that counts surcharges by their ratio | No gain on sparse maps. Overload without link retries took 2.5 times the floor instead of 1.9, and the price's memory was blamed first. |
| Raising an old offer by as much as the current ones have risen | No gain in overload |
| Only a standing queue in the lasting price | `link_rates`: 0.99 to 0.88 |
| A memory of 1.5 to 2 s | `link_rates`: 0.999 to 0.87 to 0.89 |

Keeping a block on one branch was not tried. With the slow price, the sparse maps lose by shedding behind a fade's backlog, and hardly by overtaking.

## Results

On seeds that had no part in the tuning, before the later changes to links and allocation.

| scenario | result | target |
| --- | --- | --- |
| `state`, 201, with a delay weight of 0.7 and no wait | 0.9979; 0.90; frame p99 482 ms | 0.999; 0.99; 500 |
| `state`, 202 | **0.9984; 0.93; frame p99 518 ms** | The same |
| `valley_loaded`, 301, at 0.85 of its limit | **0.916; 0.62** | 0.997; 0.97 |
| The mountain map with equal radios and 750 kbit/s, at 0.71 of its limit, for 10 s | 0.991; 0.85 | |
| `sparse_mesh`, 301 and 302 | 1; 1 twice | 0.999; 0.999 |
| `sparse_mesh_ptz_sweep`, 301 to 303 | 1; 1, 0.998; 0.97 and 0.998; 0.96 | 0.99; 0.95 |
| `shared_channels`, 301 and 302 | 1; 1 twice | 0.99; 0.95 |
| `link_rates`, 301 to 303 | **0.565; 0.23**, **0.983; 0.83** and 1; 1 | 0.995; 0.97 |

The campaign passed 30 and 40 fresh seeds on two of these builds. The price has 6 constants instead of 9, and the camera's choice 3 more than before,
so **the aim of fewer constants is barely touched**. Relays do the same work per packet and send as many beacons; their CPU time was not measured.

## What stands in the way

1. **`link_rates` collapses in waves from about half of its limit.** Seed 301 is at 0.55, and is worse than with the old price (0.73; 0.45); seed 302 is better (0.94; 0.69).
   Half-duplex relays hold queues of over 1 s while 30 to 60% utilized, because they wait for a busy receiver. The utilization omits that wait, and airtime
   rises from 4.1 to 6.9 times the floor. Counting the wait as load is the next thing to try.
2. **Other nodes' use of a shared channel** is still invisible to the price. The scenario passes because it needs only 0.3 of its limit.
3. **The sweep's own seed** still sheds in the first seconds after the surge, before the long branch is in use: 0.97; 0.86 over 20 s.
4. **`state` still loses video after its throttle.** On both seeds all losses fell within about 6 s of it. On 201, queues on the cluster's side of the gateway reached 0.7 to 1.1 s.
   The cameras there are near that gateway, so they gain little by leaving. Shedding that waits for the moves would help.
5. **`valley_loaded` misses by more than the 0.963; 0.69 that another seed gave before.** The old price was not run on this seed, so a regression is not ruled out, and
   the run was not traced. `gateway_failure_at_peak` and `gateway_storm` were not remeasured.
6. **Several overload tests pass by a margin of 1 to 3%**, so any change of timing can fail them. Removing the advertisement's reserved byte, a change
   that cannot matter on a chain, took `LinkJitter.DoesNotThrottleABusyRoute` to 0.82 against its limit of 0.85. The byte stays until that route has more margin.
