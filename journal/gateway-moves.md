# Moving before shedding

This continues [balanced gateways](gateway-balance.md) and [allocating rates](rate-allocation.md). Figures are from `simulate`, one run each unless a seed count is
given, and a cell is viewable; worst 1%. Near saturation a run is chaotic: equal designs differ by 0.01 viewable, and by 0.2 in the worst 1%.

## Where `state` lost its video

The **cut** is a third of `state` with six gateways, at a sixth of its bitrates and radio rates, measured for 13 s. Every node was sampled four times a second, and
every wait of over 500 ms was logged.

- **The earlier guess was wrong.** The cameras that shed were not near the gateway. Most were in the cluster, as near to a less loaded gateway as to their own, and waited 700 ms.
  The gateway never granted a shortage.
- **Moves began 1.25 s after the throttle**, since they followed the queue's length. Half of the cameras left in the end, where a third would have done in time.
- **Low bids starved.** At a standing queue of 0.55 s, bids counted in full. Half of the video is watched, so the lowest bids waited 1.3 to 1.5 s and expired. In arrival order, all would have been in time.

## What each change gained

The **small cuts** have three gateways, at 0.57 to 0.60 of their limit before the throttle, and are measured for 8 s. They are harder than `state`.

| change | cut, seed 34 | small cuts, seeds 1, 2 and 4 |
| --- | --- | --- |
| None | 0.9934; 0.81 | |
| The delay is extrapolated by the standing queue's trend | 0.9968; 0.82 (11 s) | 0.963, 0.996, 0.990 |
| And bids count 0.15 up to a queue of 0.76 s | 0.9987; 0.98 (11 s) | 0.976, 1, 0.998 |
| And more weight on the trend, less on the delay, and a peak memory of 4 s | | not run, 0.999, 0.997 |
| And a target with a high surcharge takes fewer cameras | | 0.991, 0.998, 0.998 |

The last row is for half-duplex radios, where cameras oscillate between two gateways that are both nearly full. On such a map at 0.51 and 0.54 of its limit, the trend alone took one seed from 0.984
to **0.68**. The last two rows gave 0.81 and 0.98, and 0.88 and 0.99. Moving much less gives that first seed 0.945, but its factor would cut the moves in `state` to a fifth (by calculation).

The bids' weight is now the fourth power of the standing delay over 0.8 s.

That made two tests fail, and exposed an older fault. The delay is the queue over a smoothed rate, which needs over 1 s to follow a radio that slows to a hundredth. A queue of 0.76 s
read as 0.59 s, so bids counted too little. The rate is now at most four times the radio's. With `SlowedRadios`' scenario on seeds 1 to 200, 3 runs freeze for over 5 s instead of 5, which is
within the noise; a factor of 1 gave 2, but would understate a node with several radios. **The factor was chosen among values that pass**: 1.5 and 2 fail the long route's campaign test by one block,
and 1, 3 and 4 do not. Twelve variants of that route are 0.998 on time with 2, with 4 and without the bound.
Counting the whole bid of video that prevents a freeze changed no seed.

## Overload

The small map has 120 cameras of 750 kbit/s and one gateway. "Shown" is `shown_mbit_s` over the limit, whose peak there is 0.857.

| change | before | after |
| --- | --- | --- |
| No substream for 10 s after an overdue block, and no backfill beside a turn: shown at loads 1.27 and 3.17 | 0.825, 0.704 | 0.850, 0.742 |
| The same with a floor of 1,000 bytes/s for every camera, which is kept, and the other changes | | 0.833, 0.727 |
| The gateway extrapolates its capacity from its neighbors' utilization: recovery from a throttle | 5 and 6 s | 3 to 4 s in five variants |
| A keyframe overtakes its predecessor only once the picture is frozen (6 cameras without substreams, 12 seeds): viewable; watched | 0.56; 0.75 | 0.61; 0.87 |
| A camera without link retries always catches up (GOP of 2 s, 16 seeds) | 0.699 | 0.716 |
| Backfill starts at 15% of the bitrate, not 30% (a busy route with jitter, 12 seeds): mean; worst seed | 0.981; 0.85 | 0.995; 0.98 |

The slower start left a shortened `backfill_under_load` at 0.997 saved, against 0.998, with 10%. In a small storm, the changes together gave 0.911; 0.54 against 0.923; 0.21, and the worst live ratio rose from 0.90 to 0.92.

## What failed

| option | result |
| --- | --- |
| Letting up to all cameras move at once | A small cut at 0.68 of its limit fell from 0.92 to 0.75, since the neighbors were overloaded in turn. |
| Limiting moves by the target's last-hop utilization | Small cuts: 0.970, 0.976, 0.992. Half-duplex relays are 80% busy at any high load, so it says little there. |
| Equal bids for unwatched cameras, or a fixed lead of 400 ms for watched ones | 0.989 to 0.995 where the others gave 0.998 to 1 |
| Turns of at least two GOPs | Shown 0.819 and 0.703 against 0.850 and 0.742: the queue fluctuates more. |
| Probing by the median delay | Recovery in 4 to 5 s, but `half_duplex_overload` fell to 0.44. Its queues are as empty at 90% of the capacity as others' are at 30%. |
| A faster integrator above the target, or weighting slow confirmations more | No gain on `half_duplex_overload` beyond its noise |
| Scaling backfill's delay target with the round trip | `long_chain` saved 0.990 against 0.979 (6 seeds), but a route with jitter, whose round trip is long too, fell from 0.995 to 0.947 viewable (12 seeds). |
| Deleting the narrow margin and backfill's pause after a catch-up | 0.47 against 0.52 after an outage, and 0.89 against 0.94 after a boot (16 seeds) |
| Capping the queue's term in the price, or forgetting it on an idle radio | No gain after a sudden overload |

The later weight alone froze more cameras that have no substream and a GOP of 8 s: 12 on four maps, against 8 before. So the bids of video that prevents a long freeze count sooner, which gave 3.

**Campaign seed 5100151** had watched cameras without link retries that never yielded: none of their blocks was confirmed, so they had no delay of their own. The wait for a confirmation now counts
after 1 s, and the longest freeze fell from 8.4 to 1.5 s. The seed still fails, since its mesh is overloaded to the end and cannot save everything. Seed 7300007 passes, and was not traced.

## Results

These include other changes to the links and the live sender, except for `state` on seed 34. "Before" is from docs/results.jsonl, on the same seed. A star marks a shortened run.

| scenario | before | now | target |
| --- | --- | --- | --- |
| `state`, 34; frame p99 | 0.993; 0.77; 558 ms | 0.9999; 1; **557 ms** | 0.999; 0.99; 500 ms |
| `state`, the fresh seed 7301 | not run | **0.9974; 0.90; 576 ms** | The same |
| `gateway_storm`, with the later routing on contended radios | 0.987; 0.936 | 0.998; 0.97 | 0.99; 0.95 |
| `valley_loaded`, 301, at 0.846 of its limit, with the same | 0.916; 0.62 ([journal](gateway-balance.md)) | 1; 1 | 0.997; 0.97 |
| `gateway_failure_at_peak` | 0.921; 0.83 | **0.903; 0.80** | 0.96; 0.9 |
| `overload`*, `overload_3x`*: goodput | 0.753, 0.415 | **0.747, 0.412** | 0.78, 0.5 |
| `overload_recovery`*: recovery; viewable and watched, scaled to 60 s | 5 s; 0.828; 0.934 | 4 s; **0.833; 0.927** | 4 s; 0.85; 0.93 |
| `half_duplex_overload`; watched; worst live | 0.513; 0.25; 0.91; 0.93 | 0.511; **0.25; 0.92; 0.90** | 0.5; 0.3; 0.97; 0.98 |
| `all_cameras_watched` | 0.652; 0.60 | 0.653; 0.60 | 0.65; 0.5 |
| `backfill_under_load`, 101: saved; viewable | | 1; 0.842 | 0.9999; 0.84 |
| `valley`*, `funnel`* | 1; 1 | 1; 1 | |

| shown over the limit | loads | shown | the last over the highest |
| --- | --- | --- | --- |
| Full duplex (`overload`*, `overload_3x`*) | 1.27, 3.18 | 0.84, 0.72 | **0.86** |
| Half duplex | 0.87, 2.51 | 0.50, 0.42 | **0.84** |
| Shared channels, for 8 s | 0.3, 0.9, 3 | 0.22, 0.28, 0.15 | **0.55** |

**Size.** `src/allocation` has 77 constants against 76, the camera's sending 54 against 55, and the choice of gateway 29 against 27. The substream's hold and one rule each of catch-up and refresh
are gone, with a flag and a time field. **There is still no single schedule.**

## What stands in the way

1. **`state` on seed 7301** still loses 1.5% of the video for 4 s after the throttle. Its worst cameras are 3 to 6 hops from the gateway. The run was not traced.
2. **`state`'s frame p99 is not the throttle's.** On seed 34, 58% of the sampled frames over 500 ms belong to three surged cameras that every viewer watches. Their largest blocks have 1 to 1.5 MB, and the late frames are mostly a keyframe and its next three.
3. **Overhead grows with the overload.** On the small map, 91% of what the gateway receives is shown at a load of 1.27, and 84% at 3.17, where substreams run beside the short turns. The last hops are 95 to 97% busy.
4. **A sudden overload costs 4 s of nearly all main video**, and routing then oscillates for 5 s: a third of the last hops idle while others hold queues of 0.8 s.
5. **`gateway_failure_at_peak`** reached 0.94 viewable 10 s after the failure, and then fell to 0.72 again. A small map did not repeat that (0.815 before and after), so its cause is unknown.
6. **Later bids cost watched cameras latency in overload**: `overload`'s frame p99 rose from 655 to 948 ms.
