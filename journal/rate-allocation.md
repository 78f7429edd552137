# Allocating cameras' rates

**Problem.** In 0.8.0 a camera shed when its confirmations were slow, and resumed at random. The same cameras lost all of the time
(`overload`'s worst 1% had 0), half-duplex radios collapsed, and watching every camera cost a third of the goodput. Backfill was
capped at the camera's bitrate, and stalled on a busy mesh.

All figures are from `simulate`. Unless a shared scenario is named, the map has 250 relays, 80 cameras of 1 Mbit/s and one gateway,
and a figure is one run on seed 1, so differences under 0.02 are noise. The link layer and the router were replaced meanwhile. Each
table says which mesh it ran on.

## The design

- **The signal** is a standing queue: the least delay over 100 to 200 ms of service. Bursts and fades do not raise it.
- **`RateAllocator`**, in the gateway, takes the received rate behind that queue as the capacity, and divides it by weighted max-min fairness.
  The weight is the bitrate, so equals get equal shares of time. Equal rates would give a camera of twice the mean bitrate half the picture.
- **`CameraAllocation`** adds damping, a PI controller for queues that few cameras share, and backfill's rate. With `allocation = "route"`,
  that controller does everything.
- **`SendScheduler`** turns the share into turns of whole GOPs. A credit with a random start spreads them.

## Gateway or route

On the 0.8.0 mesh. Cells are viewable; worst 1%; goodput over the bound.

| load | 0.8.0 | `route` | `gateway` |
| --- | --- | --- | --- |
| 1.2 | 0.72; 0; 0.80 | 0.60; 0.29; 0.72 | 0.62; 0.43; 0.74 |
| 3 | 0.14; 0; 0.39 | 0.08; 0; 0.21 | 0.13; 0; 0.35 |
| 1.2, all watched | 0.46; 0.13; 0.58 | 0.54; 0.20; 0.65 | 0.63; 0.55; 0.76 |
| One of two gateways fails at 0.45 | 0.85; 0.53 | 0.84; 0.65 | 0.84; 0.70 |
| Relays lose three quarters for 15 s | 0.63; 0.43 | 0.63; 0.38 | 0.63; 0.45 |

The gateway wins because it measures the capacity instead of searching for it, and because one number is fairer than 80 integrators.
The route's variant got less tuning. Even shares cost goodput: cameras that alternate send their substream for longer (6% of the video's bytes
where 4% would do), and a short queue lets the bottleneck idle.

## What each step gained

At a load of 1.2 on the 0.8.0 mesh, unless stated.

| step | before | after |
| --- | --- | --- |
| A measured capacity and damping in the camera, instead of a PI controller in the gateway | 0.43 viewable, with a cycle of 7 s | 0.62 |
| The route's whole delay counts, up to a multiple of the standing queue (24 cameras on radios of 3 Mbit/s) | 0.35 | 0.50, and 0.62 with the confirmations' delay |
| Backfill's rate is frozen, not lowered, while video is shed (after the 15 s) | 0.66 saved | 0.93 |
| Backfill expires after 3 s, and its rate rises slowly after a queue (a route of 120 kbit/s) | 0.17 saved | 1 |
| A few cameras must report a queue for longer (one camera in long fades) | up to 24% shed | up to 2% |
| Backfill's floor travels as live video: 15% then, and now 8%, since 15% caused shedding (a nearly full mesh, 4 to 6 seeds) | `never_saved` in most runs | in none |
| The CPU delay's peak is held for 4 s (9 ms per frame, new mesh) | 6 of 6 runs freeze for 5 s | 2 of 6 |
| The probe needs 85% of the cameras below the target (`half_duplex_overload`, new mesh) | 0.45 | 0.48 |

`shed-quota` was the model for the gateway's variant. Its PI controller is the first row's failure: statuses, feedback and a GOP put 2 s of
delay into the loop. Of `overdue-floor`, a limit of 900 ms was kept. With 1.2 s, the worst camera's live ratio fell from 0.93 to 0.89, and
no more was viewable.

## What failed

- **Integrators in the relays** were the first plan, and were not built. Routing does not equalize them, so one would wind up and throttle by geography.
- **Releasing fast whenever the queue is empty** causes a limit cycle, since an overreaction empties it too. Only a received rate above the saturated one proves growth.
- **Smoothing the signal** over 2 to 6 s, to ignore fades, took the load of 0.9 without link retries from 0.65 viewable to 0.50. A window of 200 ms in the relays
  cost half-duplex radios 0.03 to 0.07.
- **The confirmations' deviation** as part of the delay gained nothing on half-duplex radios, and cost the default ones 0.03 and their fairness.
- **Counting backfill in the queue delay** saved 1.0 against 0.99 on the small map. It was left out, since the new router prices all airtime and saved 1.0 there without it.
- **Tail repair on `long_ridge`** filled the radios' own queues, which no standing queue shows: 0.27 viewable against 0.44 without it. It now ends as confirmations approach 1.6 s.

## Tail repair and load

It used to start when a tenth of the confirmations were slow, which a wait for the CPU causes too: 1.26 times the video on a chain with 8 ms per
wake-up. It now depends on the links' least round trips, and every other delay only lowers it. A link's minimum filter can still creep up under
a lasting CPU shortage, from 12 to 80 ms on one route, but the spare share is 0 by then. `Redundancy.DoesNotRiseWithDelaysThatLoadCauses` tests this.

## Results

On the new link layer and router, and seed 7, on which nothing was tuned. One run each.

| scenario | 0.8.0 | now | target |
| --- | --- | --- | --- |
| `two_hour_outage`, `night_backfill`: saved | 0.28 for the first | 1; 1 | 0.9999; 1 |
| `backfill_under_load`: saved | 0.87 (seed 1) | **0.93** | 0.9999 |
| `all_cameras_watched`: viewable; worst 1% | 0.39; 0.22 (seed 1) | **0.64**; 0.55 | 0.65; 0.5 |
| `half_duplex_overload`: the same; watched; worst live | 0.19; 0 (seed 1) | 0.50; **0.23; 0.88; 0.89** | 0.5; 0.3; 0.97; 0.98 |
| `long_chain`: viewable; worst 1% | 0.76; 0.70 (seed 1) | **0.86; 0.75**, nothing shed | 0.98; 0.95 |
| `long_ridge` | 0.55; 0 (seed 1) | **0.66; 0** | 0.99; 0.95 |

The valley's scenarios ran only on the small map, so their targets are not confirmed. Cells are viewable; worst 1%; goodput.

| small map | 0.8.0 | now | with `route` |
| --- | --- | --- | --- |
| Load 1.2 | 0.66; 0; 0.75 | 0.62; 0.47; 0.73 | 0.60; 0.22; 0.71 |
| The same, all watched | | 0.63; 0.55; 0.75 | 0.51; 0.18; 0.62 |
| Load 3 | 0.16; 0; 0.42 | 0.14; 0; 0.37 | |
| Load 0.9 without link retries | 0.77; 0.12; 0.68 | **0.50**; 0.24; **0.45** | |
| Relays lose three quarters for 15 s | 0.64; 0.42; recovery in 2 s | 0.66; 0.48; 3 s | |
| A gateway fails at 0.45 | 0.89; 0.50 | 0.89; 0.75 | |
| Load 0.8, steady or after a step | | 1; 1 | |

The shown bitrate of both streams, over the capacity limit. It should stay within 10% of its peak, and does on no radio.

| load over the limit | 0.5 | 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| Default radios of 6 Mbit/s | 0.50 | 0.87 | 0.73 | 0.76 |
| Half duplex, 12 Mbit/s | 0.44 | 0.32 | 0.27 | 0.31 |
| A rate per link, up to 30 Mbit/s | 0.22 | 0.21 | 0.19 | 0.26 |

**Size.** The camera's sending went from 1,765 lines, 84 constants, 21 flags and 30 time fields to 1,445, 47, 18 and 27. But `src/allocation` and the
standing queue bring the whole to 2,001, 111, 24 and 34, which is **more** than before. `RateController` and `BackfillRateLimit` are gone.
Refresh keyframes, catch-up, revoked resends and reserve symbols are still separate rules, and not values of one utility.

**A changed test.** A block is now overdue after at most 900 ms on every route, instead of 500 ms, or 800 ms in saturation. The bottleneck now holds a queue
on purpose, and 700 ms sent the substream needlessly (0.60 viewable against 0.62). So `LiveSenderTest`'s limit moved from 850 to 950 ms.
`RateAllocatorTest.FillsTheMeshAndKeepsItsQueueShort` first checked one sample against 400 ms. Its model lacks the cameras' damping, and its queue swings up to
627 ms around a mean of 291 ms. It now bounds the mean by 340 ms and the peak by 1 s. The stimuli of `CameraAllocationTest` rose with the camera's target delay.

The fault campaign passed seeds 3300001 to 3300400 on the 0.8.0 mesh, and 3400001 to 3400200 on the new one.

## Overload without link retries

On the valley, `overload_no_retry` gave 0.27 viewable (0.8.0: 0.73 to 0.79) and broke promise 4, with 11,647 of 12,280 blocks decoded. The loop had a cycle of about 20 s.
The probe raised the share to 1, the queue delayed the confirmations that cancel repair symbols, and waits reached 1.5 s. The route's standing delay then outlasted the
queue by 10 s, and its weight of 5 held the share near 0.1. Maps with 60 cameras or fewer kept promise 4, and one with 50 gained little from the fix. For paced blocks, the standing delay now counts only up to the
total delay, and the gateway keeps the shortage above up to 0.6 of its peak, with a slow release. The trials ran on the valley at 750 kbit/s, for 22 s on seed 7:

| variant | viewable | latency p99 | promise 4 |
| --- | --- | --- | --- |
| Only the limit on the standing delay | 0.30 | 1,876 ms | violated |
| And a shortage that falls by at most 0.1 per second | 0.40 | 1,834 ms | violated |
| Or a probe of at most 5% per second | 0.43 | 1,837 ms | holds |
| Or a bound of 0.35, 0.45, 0.55 of the peak | 0.48, 0.49, 0.62 | 1,818, 1,766, 1,000 ms | holds |

A bound in each camera made a lone camera in long fades shed 43%, so it is in the gateway, and applies above 10 cameras. The whole scenario now gives 0.67 viewable on the
failing seed (worst 1%: 0.56, p99 1,399 ms, 32,323 of 32,324 blocks decoded) and 0.72 on a fresh one (0.61, 1,388 ms, all decoded). That is still below 0.8.0.
The price is a slow recovery: by calculation, the bound lasts about 50 s after a shortage of 1, and 155 s after the deepest. The bound was not tried without the limit.

## What stands in the way

1. **The gateway's loop is underdamped**, with a period of about 12 s. At each peak, the lowest bids are late. This is the likely cause of the loss on half-duplex radios, whose
   queues are noisier, and without link retries, where a late confirmation also releases more repair symbols. That case gave 0.67 on the 0.8.0 mesh and seed 1, and 0.44 to 0.67 with
   nearly equal settings. Next: take the delay from the video packets' ages, which saves half a second, and subtract the load that grants have already committed.
   In a deep shortage the probe also overshoots, from a share of 0.07 to 1 in 3 s.
2. **Backfill takes far less than half of the spare capacity** on a busy mesh: `backfill_under_load` sent little more than its floor. The cause was not traced. One relay that starves the
   lowest class probably dominates the route's soft maximum. A voided attempt also starts over, although the code could repair it.
3. **The age bound on long routes is not fixed.** On `long_ridge`, 326 of 329 lost blocks decoded in time. The bound adds the fastest feedback's delay, about 450 ms (from the oldest block that was shown). Only the relays'
   word could shorten it, and a stolen relay could then make late video look live. Shorter blocks gain slack: 250 ms gave 0.89 against 0.84 on `long_chain`, and 333 ms gave 0.51 against 0.44 on
   `long_ridge`, but they are overtaken more often. They are not built in. The rest must come from less delay per hop.
4. **Substreams** overlap each turn by over a second. Longer turns would recover about 1% of the goodput (estimate).
5. **Known issues 35 and 109 remain.** With 9 ms of CPU time per frame, about one run in six freezes for over 5 s although nearly all main video is shed. Sending only the substream's keyframes made that worse.
