# Tracing the overload scenarios

This continues [moving before shedding](gateway-moves.md). Figures are from `simulate`, one run each, and a cell is viewable; worst 1%. "Before" is 7203472f.
Each gateway's estimator, its neighbors' offers and every camera were sampled four or five times a second, and every confirmation was logged. A star marks a shortened run.
The **small map** has 120 cameras of 750 kbit/s, and the **half valley** is `tools/goodput_map.toml`. A **lost second** is one second of all cameras' video.

## Three causes, and what each fix gains

**Prices had different units after a slowdown.** A relay counts airtime against the configured rate until it has measured all of its links as slow, and then against their rate. One lost train of
probes postpones that by 10 s. Meanwhile, such relays charged four times as much as their neighbors, and some last hops were 1 to 25% busy beside queues of 400 ms. That was the "oscillation" of the earlier journal.
A node whose links had one rate now assumes one link's slowdown for all. Links of different rates, as on shared channels, are not affected.

**Gateways drifted apart.** Each gateway sheds until its queue has the target length, so delays cannot tell two overloaded ones apart, and a gateway that loses cameras only grants the others more. In `overload`,
the shares diverged to 0.37 and 0.88. Cameras now count the shortage that each gateway grants.

**The capacity estimate ran away.** After an overreaction, the received rate recovers, which passed for growing capacity. In one half-duplex run, with a heavier weight on slow confirmations, the estimate rose from 146 to 334 Mbit/s
in 3 s, where 200 fit, and the next three seconds were 1 to 10% viewable. In `gateway_failure_at_peak` it passed the demand. That ends the cameras' damping, so the queue grew unopposed: this was the unexplained second dip.
The probe is now bounded by the square of the last hops' idle share. If the bottleneck lies elsewhere and the last hops are busy too, returning capacity is found more slowly; that was not measured.

| fix, by itself | run | before | after |
| --- | --- | --- | --- |
| One slowdown for equal links | Small map, 15 s of 21 throttled | 0.422; 0.24 | 0.496; 0.31 |
| | Half valley, the same | 0.550; 0.38 | 0.588; 0.41 |
| The shortage in the choice of gateway | `overload`*, seed 617496; goodput; frame p99 | 0.627; 0.33; 0.753; 944 ms | 0.636; 0.47; 0.764; 730 ms |
| | The same with a weight of 5 instead of 12 | | 0.632; 0.47; 0.758; 776 ms |
| | 240 cameras, two gateways with nearly equal shares | 0.627; 0.40; 0.745; 654 ms | 0.619; 0.43; 0.735; **819 ms** |
| The bounded probe | `gateway_failure_at_peak`, seed 22, failing at 2 s of 31 (with the previous fix) | 0.860; 0.61 | 0.896; 0.73 |
| | Small map at a load of 3 and of 1.2: goodput | 0.333; 0.764 | 0.430; 0.757 |
| | `half_duplex_overload`, seeds 186715, 2 and 3 | 0.520, 0.510, 0.509 | 0.537, **0.485**, 0.509 |

The choice of gateway gained one constant and one field per gateway. The other two fixes add neither.

## What failed

| option | result |
| --- | --- |
| Beacons every second, since stale offers were the first suspect after a slowdown | 0.422 before and after |
| Always counting airtime against the configured rate | 0.486 against 0.496, and a wrong configuration would count. |
| A target queue of 100 ms instead of 200 | Goodput 0.703 against 0.745 with 240 cameras. Half duplex, seed 2: 0.497; 0.30 against 0.510; 0.26, and watched 0.978 against 0.954. |
| A target of 140 ms | The shortened gateway failure: 0.899, no better than the bounded probe. It sheds 7% throughout the second dip. |
| Weighting slow confirmations from 0.3 s on, and up to three times | Half duplex: 0.526; 0.30 and 0.543; 0.30, but 0.408; 0.14 where the estimate ran away. It also changes when loaded field radios start to shed. Worth repeating with the bounded probe. |
| A timeout of 900 ms on every congested route | Not built: at the second dip's peak, at most 6% of the blocks were overdue before 900 ms, and 46 to 92% after it. |

## Results

"Now" includes the day's other changes to cameras and links. Seeds from 9102 on had no part in the tracing.

| scenario | before | now | target |
| --- | --- | --- | --- |
| `gateway_failure_at_peak`, 168112 | 0.934; 0.85 | **0.937; 0.86** | 0.96; 0.9 |
| `overload_recovery`*, 308902: viewable, scaled to 60 s; recovery | 0.839; 4 s | 0.859; 3 s | 0.85; 4 s |
| The same, failing at 2 s: 308902 and 9102 | | 0.853; 3 s and **0.838**; 3 s | |
| `overload`*, 9105; goodput | | 0.624; 0.50; **0.747** | worst 1% 0.45; 0.78 |
| `overload_3x`*, 684371: goodput; watched viewable | 0.473; 0.87 (whole run) | **0.470**; 0.97 | 0.5 |
| `half_duplex_overload`, 9103 and 9104 | | 0.565; 0.30 and 0.572; 0.34 | 0.5; 0.3 |
| The same: watched; worst live | | **0.91; 0.91** and **0.96; 0.91** | 0.97; 0.98 |
| `valley_loaded`, 797504 | 0.961; 0.825, and [bug 530](bugs/bug-530-backfill-stalls-at-a-full-gateway.md) | **0.967; 0.83** | 0.997; 0.97 |

| shown over the limit, for 12 s unless starred | loads | shown | the last over the highest |
| --- | --- | --- | --- |
| Full duplex, half valley | 0.9, 1.25, 3 | 0.80, 0.89, 0.86 | 0.97 |
| Full duplex, valley* | 1.27, 3.18 | 0.86, 0.77 | 0.90, and less if the peak lies at a lower load |
| Half duplex, seed 1 | 0.7, 3 | 0.56, 0.55 | 0.98 |
| Shared channels, seed 1 | 0.5, 0.9, 3 | 0.29, 0.27, 0.22 | **0.74** |

These maps and lengths differ from the earlier journal's, so the better ratios are not the fixes' gain.

## Size

The sender is `camera`, `uplink`, both streams, the live and backfill senders, their schedulers and rate controllers, and the coding plan with its estimators. Constants are `constexpr` values named `k...`.
States are the classes' own scalar members, without those of nested structs. Lines are not blank.

| 5d6cdc4 → now | lines | constants | flags | time fields | real-valued states |
| --- | --- | --- | --- | --- | --- |
| The camera's sender | 2,252 → 2,120 | 114 → 89 | 7 → 10 | 30 → 27 | 16 → 9 |
| `src/allocation` | 0 → 637 | 0 → 76 | 0 → 3 | 0 → 6 | 0 → 22 |
| Both | 2,252 → **2,757** | 114 → **165** | 7 → **13** | 30 → **33** | 16 → **31** |
| The choice of gateway | 297 → 356 | 24 → 30 | 0 → 0 | 4 → 4 | 2 → 1 |

**The aim of fewer constants and states is missed.**

## What stands in the way

One relation recurs. A block needs its slowest packet, so the valley's median confirmation takes about 0.3 s plus 1.7 times the route's mean wait. At waits of 250 ms, a fifth of the blocks
pass the 900 ms after which the substream must start, and most cameras send both streams. That adds a tenth to the load just above the target queue.

1. **`gateway_failure_at_peak`** may lose 2.4 s, and loses 3.2 s on seed 22 and 3.8 s on 168112. The survivor receives about 610 Mbit/s where the video needs 600, so only shedding drains a backlog.

   | lost seconds | seed 22 | 168112 | cause |
   | --- | --- | --- | --- |
   | The move, to 3 s after the failure | 1.0 | 1.5 | Resent blocks and substreams raise the offer to 740 Mbit/s. The gateway first grants a shortage after about 2.5 s. |
   | The next 6 s | 1.1 | 1.3 | Waits of 0.6 s drain, while substreams take 55 Mbit/s. Shed cameras need a third of that. |
   | Until the return | 1.0 | 1.0 | The cameras send 600 Mbit/s at waits of 50 ms, and 575 at 180 ms, for the same received rate. The rest is probably duplicates. |
   | After it | 0.1 | 0.05 | |

   The worst 1% lose twice the mean, 8.5 s, where the target allows 6.
2. **`overload_recovery`** meets its target on one map and misses it on another, whose limit is 8% lower. There, a steady share of 0.55 costs 6.8 s of the allowed 9, and the onset 2.2 s more, and the release 0.7.
   On the half valley, the gateway reacts after 1.6 s, when queues are over 1 s long. Its neighbors' acks would show them an estimated 0.4 s sooner.
3. **`overload`'s goodput** lacks 8 Mbit/s of a bound of 500 on seed 617496. The last hops' time is 67% main video, 6% substream, 16% lost frames, 4% acks and control, and 7% idle.
   Of 455 Mbit/s received, 382 are viewable, 22 are substreams that replace main video, and **16 are substreams that are not shown**, which includes their headers. Backfill's floor takes 3 ([bug 560](bugs/bug-560-backfill-floor-saves-nothing.md)),
   and main video's headers and duplicates 32. At a share near a half, nearly every GOP starts or ends a turn, and each end needs the substream's last keyframe.
4. **`overload_3x`'s goodput** lacks 6 Mbit/s of 200. Of 169 Mbit/s received, 94 are viewable, 51 are shown substreams, 11 other substream bytes, 3 backfill, and 10 main video's overhead. Under 0.2% of the blocks are sent in vain.
5. **`overload`'s frame p99** is 730 to 820 ms. Bids count a twentieth below a standing queue of 0.4 s, so watched video waits in the queue that the gateway holds. Halving that queue gave 392 instead of 563 ms on the small map, for 4% of the goodput.
6. **`half_duplex_overload`'s watched and live ratios.** The last hops spend 36% of their time receiving, 26% on main video, 15% on lost frames and 13% idle. Single ones hold queues of 0.5 to 1.5 s while the routes' mean wait is 0.15 s.
   So at the target, 20 to 35% of the confirmations take over 900 ms, and 3 to 5% of the sent blocks are late, overtaken or never decoded. The substream covers only part of such a block.
   At waits of 50 ms, 2 to 6% are overdue, but the lower target costs full-duplex radios 4 to 6%. The target would have to follow the confirmations.
7. **Shared channels at three times the limit.** The mesh shows at most 38 Mbit/s, since other links block the last hops for three quarters of their time. The substreams alone need 38. They cannot be shed,
   and the watched cameras' turns add 19 Mbit/s, of which a seventh is viewable. The substreams are then late for a third of the time.
8. **`valley_loaded` on seed 797504** has both gateways' last hops 95 to 98% busy. Cameras move back and forth by up to two fifths of a gateway's load within 3 s, and each swing raises one queue past the relation above.
