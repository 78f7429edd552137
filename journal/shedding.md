# Shedding, resuming and failover

Figures are single runs of `simulate`, and rows compare only within their table. Runs with small changes differ by about 0.005.
A "small" map has 100 cameras and 380 relays. An "excerpt" is the real map, measured only around its fault, which magnifies
every difference. "Goodput" is `goodput_over_bound`.

## Where the video went

Each camera's price, wait and bytes, and the last relays' airtime by class, were traced four times a second.

| scenario | cause |
| --- | --- |
| `gateway_failure`, seed 874886 | Killing a gateway cost no block; the pause cost them all. Cameras sent 1.7 times their rate, while relays redirected a second copy of the same symbols. The survivor has about a third to spare, so the backlog took 3 s to drain. It fell on the lowest bids, and 147 cameras shed. |
| `gateway_failure_at_peak`, seed 483926 | Unwatched bids differed by only 200 ms, so 255 cameras were late and shed together, where about 50 need to. Afterwards substreams took 0.07 to 0.10 of the video's rate, mostly beside main streams that arrived, and 70 to 85 cameras stayed shed at a price of 50 to 100 ms. |
| `overload_3x`, seed 907 | A cycle of 5 s. The price fell to 30 ms whenever many cameras had just shed, and about 30 resumed at each gateway. |
| `overload_recovery`, seed 31362 | The same cycle among watched cameras. The last relays carried 0.6 of the video, and 0.46 was viewable. The price was 62 ms when the slowest tenth had already waited 1.1 s. |
| `gateway_storm`, seed 907 | 1,573 blocks shed, 435 never decoded, 331 overtaken and 307 late. Fades raise the price above 100 ms, which refused any repair of over a fifth of a block. |

Backfill was a minor cause: it nearly stopped while queues lasted.

## Each option by itself

| change | small `gateway_failure_at_peak`, viewable | kept |
| --- | --- | --- |
| None | 0.913 | |
| Staggered resumption, as without retries | 0.885, and recovery takes 12 s | No, so both shedding policies stay |
| The substream is held for 2 s, not 10 s | 0.922 | On a saturated route |
| Cameras resume up to a load cost of 11, not 8 | 0.924 | Yes |
| Unwatched bids span 800 ms | 0.920 | 550 ms |
| Low ranks shed at a shorter wait | 0.916 | On a saturated route |
| Unwatched cameras shed at a price that rises with their rank | 0.925 | No: with the others, 0.799 to 0.806 in an excerpt |

## Failover

An excerpt of 9 s around the pause, on seed 874886. From the fifth row on, the short hold and the cost of 11 are included.

| change | viewable | worst 1% |
| --- | --- | --- |
| None | 0.823 | 0.14 |
| The camera resends only its oldest unconfirmed block | 0.853 | 0.17 |
| It resends only what the new gateway reports missing; a 1 s freeze | 0.871 | 0.20 |
| Relays redirect nothing | 0.895 | 0.17 |
| And a resent block bids its age | 0.954 | 0.35 |
| And watched bids start 100 ms above the others, and rise slowly | 0.994 | 0.78 |
| The wider bids kept here, narrowed for 1.5 to 3 s after a retraction | 0.993 | 0.78 |

Nearly equal bids share a finite backlog, so almost no block is late. But they spread a lasting overload too, and a camera
cannot tell the two apart in time. Narrow bids took an excerpt of `overload_recovery` from 0.538 to 0.505. Narrowing them after a
retraction took one of `gateway_failure_at_peak` from 0.799 to 0.774. Ending that at a load cost of 24 gave 0.790 there, but
only 0.945 here. Those scenarios have less margin, so the bids stay wide, and **a failover near capacity still costs blocks**.

## Resuming

| unwatched cameras resume by | `overload_3x`, seed 907, goodput |
| --- | --- |
| The present load | 0.370 |
| The price, with a backoff after each failed attempt | 0.393 |
| At least the mean load of 2 s | 0.393 |
| Of 5 s | 0.415 to 0.431 |
| Of 8 s (kept) | 0.421 to 0.445 |

All rows but the first also shed sooner. The mean alone delayed recovery, so it is ignored once the price is below 15 ms.

| change, in an excerpt of `overload_recovery` | viewable | watched |
| --- | --- | --- |
| None | 0.538 | 0.844 |
| Steeper watched bids | 0.536 | 0.849 |
| And shedding at 1.55 s | 0.515 | 0.851 |
| Or wider unwatched bids, and four times the weight of the bitrate | 0.547 | 0.861 |
| Watched cameras resume gradually too, against 0.515 and 0.833 without | 0.485 | 0.837 |
| All shed at 1 s, against 0.529 and 0.823 at 1.3 s | 0.551 | 0.800 |
| Shedding from 0.7 to 1.4 s by rank, with the other changes kept | 0.557 | 0.866 |

The bitrate's weight in the rank rose from 0.25 to 0.7. More cameras then fit, but one of a high bitrate is shed for longer.

## Storms

In the first 22 s of `gateway_storm`, repairs of up to half a block, at most 250 ms apart, took viewable from 0.950 to 0.955, and
the worst 1%'s live ratio from 0.936 to 0.958. Those runs had the later and shorter substream on every route, which is why it
is now limited to saturated ones.

Moving to an idle gateway three times as fast, and forgetting its peak price twice as fast, helped at the storm's onset. But cameras
then returned into the storm: 0.927 to 0.920 over 55 s. At twice the rate, `overload` oscillated between its gateways. Switching is unchanged.

## Result

Whole scenarios, with relays that redirect only essential video. That change is not in the product, since
`gateway_failure` meets its targets without it. Seed 70311 had no part in choosing the constants.

| scenario | seed | before | after |
| --- | --- | --- | --- |
| `gateway_failure_at_peak`, viewable | 483926; 70311 | 0.877; not run | 0.912; 0.904 |
| `gateway_failure`, viewable and worst 1% | 874886 | 0.9785, 0.81 | 0.9908, 0.91; 0.9845, 0.90 if all video is redirected |
| `overload_3x`, goodput | 907; 70311 | 0.370 over 33 s; not run | 0.443; 0.421 |
| `overload_recovery`, viewable | 31362; 70311 | 0.849; about 0.839, from the first 34 s | **0.846; 0.838** |
| `gateway_storm`, viewable | 907 | 0.927 over 55 s | 0.946 over 70 s |
| `overload`, goodput over 35 s | 907 | 0.717 | 0.724 |

`overload_recovery` still misses: the excerpt's gain vanished in the final design, which sheds early only on a saturated route.

In these runs every low rank on such a route shed early, which cost `funnel`'s worst 1% 0.04 on seed 70311. Now only a camera
that has shed lately does. On that seed `funnel` is then at 1, `gateway_failure_at_peak` at 0.904 and `overload_3x` at 0.429.
