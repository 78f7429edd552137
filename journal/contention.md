# Routing under contention

This continues [slow prices](gateway-balance.md), for half-duplex radios whose own retries deliver every frame. Figures are from `simulate`,
one run each, and a cell is viewable; worst 1%. Near saturation a run either holds or starts to shed, so equal designs differ by up to 0.1.
The link layer and the allocation changed meanwhile, so only figures within one row compare. A short run is 12 s after 10 s of warm-up.

## Where the airtime went

`link_rates`, seed 301, needs 0.55 of its limit. Every aggregate was traced, and each radio weighted by its dual price in the linear program.

| share of the bottleneck's time | |
| --- | --- |
| The received frames, on the program's routes | 0.585 |
| Less efficient routes | 0.085 |
| Channel access; acks and other control frames | 0.04; 0.05 |
| Waiting for a busy receiver | 0.16 |

- **The rate estimates are right.** 97% of the links were within 19% of the emulator's rate, and nearly all others up to 40% below it. That includes the retries.
- **The waves were not wandering packets.** The ratio of transmissions to arrivals swings because queues fill and drain. The median route had 7 hops.
- **The router took contention for fades.** It left a link whose ack was late or whose receiver had a queue, at 11 to 14 in the weight's logarithm, where a
  30% less efficient link cost 2. Each such step took more of the same air. On shared channels, routing without any price or queue was 0.20 to 0.37 viewable, and 0.77 once silence and fresh acks were ignored too.
- **A queue's delay is a poor price.** Receptions stop the relay's transmissions, so the delay jumped between 5 ms and 1.4 s at a constant utilization.
- **Cheaper neighbors stayed unused.** In rain, a relay sent everything to a route of 245 km beside one of 159 km, which missed the margin of 35% for a new branch.
- **Each data aggregate got 2.2 acks** near the gateway. The radio splits 6 ms of frames after 4 ms, and late acks cause probes.

## The design

`ChannelMeter::get_contention_weight` is nearly 1 on a radio with measured costs of reception and channel access, and without lost frames. On others it is 0, and nothing changes.

| under contention | trial by itself, short runs: viewable |
| --- | --- |
| Silence, ack age, queues and timeouts count a fifth in the draw | Queues and frames in flight alone: `link_rates` 301 0.54 to 0.78, and shared channels at 0.42 of the limit 0.29 to 0.48 |
| The price omits nearly all of the queue | `link_rates` 301: 0.54 to 0.69; shared channels, without the next row: 0.29 to 0.23 |
| The price adds 150 × the radio's wait in seconds | Shared channels: 0.50 to 0.79 |
| A new branch must be 10% cheaper | Rain: 0.88 to 0.98; `link_rates` 301 after a step of load: 0.87 to 0.91 |
| A short hop's idle weight counts at most e⁻⁶ | Only a factorial series, on an earlier form: a bound of 6 instead of 3 lost a quarter less |
| Aggregates fit into 4 ms | `link_rates` 301: 0.54 to 0.67 |
| A hop pays 2.8 channel accesses | Only a factorial series: half the loss on `link_rates`, and no effect in rain |
| A timeout covers ten waits instead of two | Shared channels, six to twelve waits: 0.62 to 0.75 and 0.75 to 0.81 |

The mechanism has eleven more constants and one more state, so **the aim of fewer constants is missed**.

## What failed

| option | result |
| --- | --- |
| An oracle that gives every node its neighbors' current offers, without a margin | `link_rates` 301: 0.67 to 0.81, against 0.91 with old offers and a margin. Old offers were the first suspect, and are not the limit. |
| A surcharge exponent of 60 instead of 20 | 0.85 to 0.76 |
| Holding packets while the next hop's queue is longer | Shared channels: no gain |
| Batches of up to 50 ms, which halve the acks | 0.54 to 0.52: the wait for receivers stayed at 0.15. |
| Spreading the trains of probes over their 10 s | No gain, although all nodes survey at the same time |
| Sideways hops with a lower airtime surcharge as primary candidates | Within the noise in rain |
| No reaction to a link's state at all | Rain, two of three seeds: 0.89 and 0.73, against 0.96 and 0.99 with a fifth and the price's immediate share |
| One formula for primary and other candidates, on all radios | A ring's long branch carried 6,763 of 10,000 packets instead of over 9,700. |

## Results

At full length. The seeds from 7101 on had no part in the tuning.

| scenario | before | after | target |
| --- | --- | --- | --- |
| `link_rates`, 301 | 0.57; 0.23 | **0.994; 0.90** | 0.995; 0.97 |
| `link_rates`, 302 and 7102 | 0.98; 0.83 on 302 | 1; 1 twice | |
| `link_rates_rain`, 1 | 0.95; 0.78 | **0.987; 0.86** | 0.97; 0.9 |
| `link_rates_rain`, 7101 and 7102 | | **0.973; 0.80** and **0.971; 0.82** | |
| `shared_channels`, 7101 to 7103 | | 1; 1 three times | 0.99; 0.95 |

Three nearly equal builds gave 0.89 to 0.997 viewable in rain, and one gave `shared_channels` 0.990; 0.93 on 7101. The campaign passed 40 fresh seeds.

## What stands in the way

1. **The highest viewable load has hardly risen.** On seed 8807 it is still 0.50 of the limit with link rates, on a nearly final build (0.56 gave a worst 1% of 0.73).
   On shared channels it is 0.31, against 0.25 just before this change; at 0.375 the worst 1% is 0.63 instead of 0.17.
   Radios of one rate lose frames in fades, so this design does not apply to them.
2. **The limit assumes perfect scheduling.** With link rates, the second ring of relays is 60% busy and waits for its receivers 30% of the time. On shared channels,
   the radios beside the gateway are blocked for 60% of the time at 0.15 of the limit, since a transmission silences the neighbors of both ends.
3. **`link_rates_rain`** is 0.90 to 0.97 viewable on seeds 1, 7101, 7102 and 442362, with a worst 1% of 0.58 to 0.82. Its losses are not only in the first seconds, as had been assumed: they recur every 5 to 8 s.
   In three traced runs of seed 1, the worst cameras share one last hop, which is 84% busy: it sends for 0.34 of its time, receives for 0.23, and waits 0.27 for its receivers, which for the slowest packets were other last hops.
   Their slowest 1% of packets take 1,716 ms, of which 1,486 are in nodes' queues, and none is resent. That relay's surcharge is out of phase with its queue: 56 to 65 km beside a queue of 0.4 to 1.4 s, and 85 km
   when it had drained. Of one run's 83 lost blocks, 51 were shed, 20 late and 12 overtaken. Pricing the standing queue gained nothing beyond the noise, in the mean viewable ratio of those four seeds:

   | weight of the standing delay: immediate; in the slow mean | 0; 0 | 0.5; 0.4 | 0.5; 1 | 1; 2 |
   | --- | --- | --- | --- | --- |
   | Viewable | 0.949 | 0.928 | 0.972 | 0.919 on two seeds, against 0.933 |

   The second column also lowered `link_rates` on seed 301 to 0.81.

   **`link_rates` on seed 301** gives 0.998; 0.94 at 0.555 of its limit, where the target assumes half. Its ten busiest radios are 89 to 96% busy, with 0.43 for reception and 0.145 for waits for a receiver.
   Its only losses are ten blocks that were shed in the first 2 measured seconds.
4. **The mountain map with link rates** gave 0.9994; 1 at 0.35 of its limit, and 0.75; 0.08 at 0.50, over 6 s after 9 s of warm-up. The worst cameras share one relay
   that is 96% busy, and some packets take 91 hops. That run was not traced.
