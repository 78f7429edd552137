# Routing by progress per priced airtime

All figures are from `simulate`. Unless seeds are named, each is one run, mostly of 9 s after 9 s of warm-up. The link layer and the
cameras' rate control were replaced during these trials, so rows compare only within their table. "Load" is the share of the linear program's limit.

The price and the choice of gateways were [replaced later](gateway-balance.md).

## The problem

0.8.0 chose next hops by metres, and load chose only among neighbors that were nearer.

- With a rate per link, links of 6.5 and 13 Mbit/s carried 31% of the bytes in 64% of the airtime. Every block is spread over all
  paths, so the slowest decided its fate. `link_rates` was 0.05 viewable at a load of 0.46.
- `sparse_mesh` shed 16% at a load of 0.35, while a longer branch stayed idle.
- Prices triggered beacons, which took up to 26% of a shared channel.

## The design

| part | rule |
| --- | --- |
| Price of a radio | (1 + 2 × utilization⁴ + 2 × ln(1 + queue delay / 100 ms)) × a lasting factor − 1. The factor's logarithm integrates the load above 0.6, decays in 5 s, and is at most 1.5. |
| Airtime surcharge | The least sum, over hops that are nearer in metres, of what a hop's airtime exceeds its progress by. It is 0 between equal radios. |
| Congestion surcharge | The soft minimum over next hops of airtime × (sender's price + half-duplex receiver's price) + the neighbor's surcharge |
| Longer branch | A neighbor that is no nearer is feasible if its priced distance is below this node's recent least, by a margin. |
| Beacons | One per 250 ms and neighbor, within 1 to 5 s. A change of airtime triggers one; no price does. |
| Gateway's uplink | A surcharge in a field of its own. Inside the congestion surcharge, each rise would draw packets to the neighbors that have not heard of it. |

Babel's sequence numbers still govern only metres. A priced metric would need a new number, and so a flood of beacons, whenever a
price rises. The priced condition therefore forgets its least distance over one beacon interval, and is no proof of freedom from loops.
The proof is per packet: every loop has a hop that is not feasible in metres, and a packet may take 15 of those.

A battery forecast belongs in `RadioPrices::update_price`, as a lower target utilization.

## The main finding: old offers

Acks refresh the offers of neighbors in use within milliseconds, and the others are up to 5 s old. When all prices rise together, the
neighbor that knows least looks best. Packets then wander, which raises the prices further. Almost every collapse had this
signature: 30 to 58 hops at most on a map of 5, and 0.1 to 0.2 detours per hop. Each remedy lowers the gain:

| remedy | effect by itself |
| --- | --- |
| Surcharges count by their ratio | Overloaded valley of 80 relays: +0.09 viewable, for an exponent of 25 against 1,000 |
| The lasting factor's logarithm at most 1 instead of 2.5 | The same map: +0.07; `sparse_mesh_ptz_sweep`: −0.04 |
| An old, low offer rises toward the mean of the current ones | Radios slowed to 1.2%: longest freeze 5.0 to 4.1 s, on four seeds. Applied to sparse meshes too, it hid the long branch: `sparse_mesh` 0.985 against 0.997. |
| The airtime surcharge counts only hops that are nearer in metres | Rain on 222 relays, seeds 1 and 2: 0.56 to 0.70, and 0.85 to 0.95. It had counted to infinity. |
| Links that are all equally slow define the radio's full rate | Throttled valley with long GOPs: 0.74 to 0.77 with other small changes, against 0.70 before. It replaced a rule that distrusted surcharges after a sudden rise. |

Effects marked with a sign come from fractional factorial series of 12 to 28 settings, with standard errors of 0.01 to 0.03. On
`shared_channels` they were 0.1 to 0.2, because a run either holds or collapses.

## Other changes that were kept

| change | effect |
| --- | --- |
| Longer branches | `sparse_mesh_ptz_sweep` without shedding: 0.37 to 0.86 |
| The lasting factor | The same: 0.37 to 0.88. Prices that follow only the present load did not outweigh the longer branch. |
| A further cost for airtime that a hop wastes | `shared_channels`: +0.57 |
| A bypass of a silent link pays for the route's congestion, much more on half-duplex radios | With no such cost `shared_channels` collapsed to 0.04. With the high cost on all radios, the overloaded valley lost 0.04. |
| Progress exponent 10 instead of 8 | Overloaded valley, three seeds: 0.66 to 0.68; rain: 0.91 to 0.99 |
| No rules for the last hop | No difference at a load of 0.8: 0.991 against 0.992 |

## What failed

| option | result |
| --- | --- |
| Split fractions that move slowly toward the best response, as in Gallager's algorithm | `link_rates` on 222 relays, at 0.51: 1.0 fell to 0.003. Old shares keep feeding a relay that has become a bottleneck. |
| A temperature that grows with the surcharge, applied to the whole weight | A step toward a longer branch then costs 18 km, so none is taken. |
| The radio's measured wait as part of its price | `shared_channels` 1.0 to 0.74; rain 0.54 to 0.28 |
| The old rules for the last hop, restored | No gain at a load of 0.8, nor after the loss of three of a gateway's neighbors |
| An old, high offer falls toward the mean | −0.03 to +0.01 |
| Beacons every second in a dense mesh | 0.699 against 0.702 in overload. Price beacons were not what the old router gained by. |
| A route's shortage weighted as the draw is | +0.04 in the overloaded valley, but together with two small changes of constants, `shared_channels` fell to 0.39. |

One wrong guess cost several series. `link_rates` collapsed with every setting, and the price dynamics were blamed. In fact a gateway
computed an airtime surcharge for itself, so its neighbors passed packets sideways. A map of the flows showed that at once.

## Size

The router, routing table, load meter, beacon scheduler and prices had 794 lines, 58 constants and 8 flags in 0.8.0. They have
1,070, 68 and 9. The load cost, routing cost, hidden cost, last-hop rules and price beacons are gone, but **the aim of fewer constants is missed**.

## Results

With the new link layer and rate allocation. Each cell is viewable; worst 1%. The fresh seeds, 9101 and 9102, had no part in the tuning.

| scenario | 0.8.0 | own seed | fresh seeds | target |
| --- | --- | --- | --- | --- |
| `link_rates` | 0.05; 0 | 1; 1 | 0.974; 0.74 and 0.998; 0.93 | 0.995; 0.97 |
| `link_rates_rain` | 0.02; 0 | 0.913; 0.62 | 0.972; 0.87 and 0.828; 0.25 | 0.97; 0.9 |
| `shared_channels` | 0.01; 0 | 1; 1 | 1; 1 and 0.941; 0.80 | 0.99; 0.95 |
| `sparse_mesh` | 0.82; 0.12 | 0.992; 0.88 | 0.996; 0.93 and 0.992; 0.88 | 0.999; 0.999 |
| `sparse_mesh_ptz_sweep` | 0.61; 0.06 | 0.918; 0.55 | 0.993; 0.91 and 0.922; 0.45 | 0.99; 0.95 |
| `long_chain` | 0.76; 0.70 | 0.810; 0.77 | 0.596; 0.55 and 0.681; 0.60 | 0.98; 0.95 |
| `valley_link_rates`, 10 s | 0.80; 0.15, at full length | 1; 1 | | 0.999; 0.99 |
| `valley_loaded`, 14 s | 0.868; 0.11 | 0.968; 0.64 | | 0.997; 0.97 |
| `funnel`, 8 s | 1; 1 | 1; 1 | | 0.999; 0.999 |
| A tenth of `state`, 12 s, without its events | | 1; 1 | | 0.999; 0.99 |

No scenario holds its target on all three seeds. In `valley_loaded`, beacons fell from 29,400 to 5,300 and relays' polls by 24%. The
sparse maps beacon once a second even when idle, five times as often as in 0.8.0. The mountain map, on equal radios at a load of 0.38, was fully
viewable for 10 s, shortly before the last changes to links and cameras. The fault campaign passed 200 of 200 fresh seeds, as 0.8.0 does.

## What stands in the way

1. **Long branches oscillate.** In `sparse_mesh_ptz_sweep` six loaded relays in series multiply the gain, and a price takes about half a
   second to reach the fork. Traffic swings between the branches, queues reach 200 ms, and blocks are overtaken. Keeping a camera's block on
   one branch, by a draw that hashes the camera, is the next thing to try. `sparse_mesh` probably loses its worst camera in the same way.
2. **A shared channel's load is invisible.** A radio's utilization omits other nodes' links, which are 86% of the busiest channels'
   time. Prices then spread traffic over more and slower hops, and short runs collapsed with several nearby settings.
3. **Plain overload is no better than with the old router**, and on some seeds worse: 0.77 against 0.79 with long GOPs, over four seeds.
   The overload tests on single seeds pass or fail by 1 to 5% with any change.
4. **In rain some packets still take over 50 hops** while the rates change, and the worst cameras lose blocks.
5. **`long_chain` has one path**, so routing cannot help it.
6. The relay's CPU time was not measured. `RouteAdvertisement::price` and `LoadMeter::get_price` are queue delays, and should be renamed.
