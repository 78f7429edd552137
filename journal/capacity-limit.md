# The capacity limit

**Problem.** The report's capacity bound adds up the links into the gateways. It is 6% too high on default radios and 80% on
half-duplex ones, and means nothing with a rate per link or shared channels. `check-plan` used a maximum flow, which cannot
express a radio that divides its time among links of different rates, or that cannot send while it receives. So nobody knew how
far the mesh was from its hardware: 68 to 88% of the limit on ideal radios, and at most a third on others.

## The program

A maximum concurrent flow: one variable per directed link, a balance per node, and one second of airtime per radio. All cameras
are scaled by one factor. A delivered byte pays for full frames, full aggregates and the losses outside fades. Fades only cap
each link, as if the sender knew them and served another link meanwhile. Of the three cost models that were tried, only this
one bounds every protocol: on `half_duplex_overload`, it gives 376 Mbit/s, against 337 for a sender that is blind to fades and
362 without headers.

Two prototypes in Python, solved by HiGHS, check it. The first has the same costs and one rate. The second has link rates,
sectors and channels, charges the mean loss and no headers.

| map | Mbit/s | prototype | CPU seconds, with building the map |
| --- | --- | --- | --- |
| `valley` | 1,951 | 1,951, first | 0.33 |
| `field_radio_loaded` | 2,492 | 2,492, first | |
| `sparse_mesh` | 260 | 260, first | |
| `half_duplex_overload` | 376 | 376, first | |
| `link_rates` | 440 | 430, second | |
| `valley_link_rates` | 1,428 | 1,457, second | 0.84 |
| `shared_channels` | 130 | 127, second | 0.08 |
| `state` | 15,936 | | 2.0 |
| `region` | 9,875 | | 4.2 |

`half_duplex_overload` had been described as 0.97 of its limit, by the second prototype's costs. By this definition it is 0.80.

## The solver

Debian 12 has Clp and GLPK, but no HiGHS. Only Clp was tried. I expected to need column generation, and did not. CPU seconds on
generated maps, one run each:

| method | valley, one rate | valley, link rates | state |
| --- | --- | --- | --- |
| **Primal simplex** | **0.4** | **1.0** | **4.2** |
| The same, with a small cost per link against degeneracy | 2.1 | 1.8 | 17 |
| Dual simplex, with that cost | 1.6 | 2.2 | over 40 |
| Presolve and Clp's choice, with that cost | 2.1 | 2.5 | 6.7 |
| Barrier | 1.2 | 3.1 | over 40 |

The product also starts from a shortest-path tree, whose gain was not measured by itself.

## Large plans

A map of 24,000 sites and 490,000 directed links did not finish in 100 s, and `check-plan` needs one solution per failed
gateway. So it halves the gateways into districts of at most 100,000 directed links, solves each alone, and reuses the districts
that a failure leaves unchanged. The result is a feasible flow, so it never understates the load.

| plan | maximum flow: CPU seconds; worst load | districts |
| --- | --- | --- |
| 2,405 sites, one district | 0.07; 0.68 | 0.7; 0.72 |
| 24,000 sites, 20 gateways | 5; 0.32 | 18; 0.54 |
| 120,000 sites, 100 gateways | 181; 0.30 | 119; 0.49 |

In the first row, the difference is the headers. In the others, the whole-plan flow spread a failed gateway's cameras over the
entire region, which the mesh cannot do: a node has routes to three gateways. The districts err the other way, since a site
may not leave its own. The true figure lies between them.

`check-plan` allows 0.6 of the limit on full-duplex radios of one rate, and 0.25 on others. Both are below
[the highest viewable loads](../docs/results.md#the-highest-viewable-load), which come from one seed and short runs.
