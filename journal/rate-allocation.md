# Allocating cameras' rates

**Problem.** In 0.8.0 a camera shed when its confirmations were slow, and resumed at random. The same cameras lost all of the time
(`overload`'s worst 1% had 0), half-duplex radios collapsed, and watching every camera cost a third of the goodput. Backfill was
capped at the camera's bitrate, and stalled on a busy mesh.

All figures are from `simulate`. Unless a shared scenario is named, the map has 250 relays, 80 cameras of 1 Mbit/s and one gateway,
and a figure is one run on seed 1, so differences under 0.02 are noise. The link layer and the router were replaced meanwhile. Each
table says which mesh it ran on.

The sections up to [the second design](#the-second-design) describe the first one.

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

## The second design

The small map is as above. *Half duplex* gives it field radios of 10 Mbit/s, and *no retries* a load of 0.9 without link retries. "Before" is 36ed5af.
The link layer and the router changed meanwhile, so only the figures within one row are comparable.

### The signal and the loop

The loop was opened first, by fixing every unwatched camera's share:

| half duplex, share | viewable | route's waits, ms | standing queue, ms |
| --- | --- | --- | --- |
| 0.3 | 0.41 | | |
| 0.4 | 0.49 | 15 to 45 | 1 to 3 |
| 0.5 | 0.52 | 55 to 270 | 2 to 50 |
| 0.6 | 0.36 | | |
| The first loop, which settled at 0.55 to 0.65 | 0.33 | 100 to 600 | 15 to 120 |

So **the guess that damping was the main fault was wrong**. On half-duplex radios blocks fail while hardly any queue stands, and the loop held the mesh beyond that
point. The signal is now the sum of the route's waits, gated by the *recent peak* of the standing queue, and the gateway controls its 85th percentile.
`MeshCapacityEstimator` replaces the saturated rate, the two probes and the special case of a1aceef.

| change | before | after |
| --- | --- | --- |
| The new signal and a slower integrator (half duplex, seeds 1 and 2) | 0.33, 0.36 | 0.49, 0.45 |
| The 85th percentile instead of the mean (the same, with a rewritten estimator) | 0.43, 0.43 | 0.50, 0.46 |
| No retries, without a1aceef: the waits count 5 times, then 8 (0.68 with a1aceef) | 0.64 | 0.74 |
| They count 12 times, with more damping (100 cameras, 3 seeds) | 0.58 | 0.65 |
| The lower of the gateway's and the camera's share instead of their product, and a bonus on an idle route (a throttle of 4 s, 5 seeds) | 0.83 | 0.85 |
| A steeper cut beyond the camera's own target (6 cameras on a chain at four times its limit, 8 seeds) | 0.104 | 0.120; the first design had 0.129 |
| Video that prevents a long freeze has its bid in full, and no slow confirmation ends it (8 s GOPs, mean longest freeze of 16 seeds) | 4.0 s | 2.9 s; 8 freezes of over 5 s, against the first design's 7 |

In the unit test's fluid model, which now includes the cameras' damping, the queue stays below 400 ms again.

### Backfill

A relay that live video nearly fills starved the lowest class, and one expired packet voids a block. So `backfill_under_load` sent only its floor, 5 Mbit/s, where it needs 15.
These runs have an outage of 10 s and last 70 s, on seeds 101 and 102. The first map has little to spare.

| backfill's rank | saved | cost to live video |
| --- | --- | --- |
| Strictly lowest, with the new controller | 0.85 | None |
| By its age, behind live video by 150 ms, with the old controller | 0.94 | 6% shed: every camera started at 100 kB/s, and the gateway took only live bytes for the capacity |
| The same by 300 ms, with the new controller | 0.97; 1 | 2% of one map's video: the yield was used up before the bottleneck, so backfill's own queue gave no warning |
| **Behind live video by 100 ms at each node**, with a target that fell too little with the rate | 0.91; 1 | None |

The target is now inversely proportional to the rate's square root, so only slow backfill passes live video. The floor needs no class of its own any more.

### A shortage of CPU time

In `up`, 50 cameras and 250 relays ran on two cores of a busy host. With the share forced to 1, **13% of the video was still shed**: a CPU delay above 20 ms
and a confirmation that took 1.3 s ended a GOP, although half of that wait is on the way back. That rule now needs a lowered share too. Five times the CPU delay's
peak also counted as a queue. It now counts only as far as the route's price shows it, which was 1 ms on that host, and 70 to 140 ms behind a saturated gateway.
Six pauses of all relays for 450 ms shed nothing in `simulate`.

### Long routes

The age bound exceeds the age by the fastest feedback's delay. No sound bound can be tighter, since only relays could vouch for that delay. But feedback on 60 hops
always meets fades, so the fastest took 610 ms where the hops need 300. A **clock probe** is feedback that every node also sends through a common neighbor.
It needs no trust: a stolen relay can delay it, which only loosens the bound.

| `long_ridge`, seed 101, 15 s | the farthest camera's excess, ms | viewable; worst |
| --- | --- | --- |
| Before | 610 | 0.72; 0 |
| Clock probes | 420 | 0.92; 0.47 |
| And 80% tail repair instead of 50% | | 0.83; 0.20 |
| **Probes and blocks of 333 ms** | | 0.99; 0.87 |

On `long_chain` (6 seeds), blocks of 333 ms gave 0.929 against 0.912, and 250 ms 0.915. Scaling the price that counts as a stall with the route gave 0.943.
Shorter blocks **cost** a camera of 300 kbit/s on 50 hops 0.97 against 1, since few symbols make overtaking likelier.

### What else failed

- **Advertising utilization**, to tell how much is spare, was dropped unbuilt: a shared channel's radios are idle while they defer.
- **Growing in inverse proportion to the delay** alone oscillates in the fluid model, whose queue is empty just below the capacity.
- **Remembering the burst** with which returning capacity drains the queue shortened a recovery from 6 to 4.5 s, but took half duplex at 1.2 times its limit from 0.27 to 0.18.
- **Never raising the estimate within an overload** gained 0.05 with a rate per link, and nothing elsewhere (2 seeds each). It is not built in.
- **Holding the peak of the route's waits** for backfill was dropped, since an outage is itself such a peak, and slowed the backfill after it.

### Results of the second design

On cf2689ee, which has other changes to the mesh too, and on seeds from 3001, on which nothing was tuned. Rows with a star ran on 6b1c5145 and seed 2001,
and some of those are shortened. Cells are viewable; worst 1%.

| scenario | before, on the same seeds | now | target |
| --- | --- | --- | --- |
| `backfill_under_load`: saved; viewable | | 1; 0.841 twice, and 1; 0.843* | 0.9999; 0.84 |
| `half_duplex_overload` | 0.47; 0.13 on the first | 0.55; **0.20** and 0.53; 0.33. Watched: **0.94, 0.93** | 0.5; 0.3. Watched: 0.97 |
| `long_ridge` | | 0.994; **0.91**, **0.963; 0.47** and **0.985; 0.82** | 0.99; 0.95 |
| `long_chain`: viewable | 0.90, 0.73, 0.64 | **0.94, 0.82, 0.77** | 0.98 |
| `slow_cpu`, 55 s: viewable; worst live | | 0.983; 0.982 | 0.9; 0.97 |
| `valley_loaded`, and saved | 0.924; 0.49; 0.949 | **0.915; 0.55; 0.945** | 0.997; 0.97; 0.998 |
| `overload`*, 40 s: goodput | | **0.715** | 0.78 |
| `overload_no_retry`*, 30 s | | 0.71; 0.47 | |
| `all_cameras_watched`* | 0.605; 0.49 | **0.607; 0.496** | 0.65; 0.5 |
| `overload_recovery`*, 40 s: recovery | | **5 s** | 4 s |

The shown bitrate of both streams over the limit, on seed 11, **still falls by more than 10%**:

| load over the limit | 0.6 | 1.25 | 2.5 | 3.7 |
| --- | --- | --- | --- | --- |
| Default radios of 3.5 Mbit/s | 0.63 | 0.80 | 0.73 | 0.67 |
| Half duplex, 10 Mbit/s | 0.43 | 0.29 | 0.35 | 0.35 |

**Size grew.** `src/allocation` went from 541 lines, 64 constants and 27 scalar fields to 721, 76 and 30, and the camera's sending from 1,587, 54 and 30 to 1,617, 58 and 32.

## What stands in the way

1. **Recovery from a sudden overload is slower than in the first design**: 6 s against 2.5 s, and 0.62 viewable against 0.66 (small map, seeds 21 and 22). Everything that sped it up
   made half-duplex radios overshoot. The gateway needs evidence of spare airtime that holds on shared channels too.
2. **Half-duplex radios have a cliff.** At 1.2 times the limit, a fixed share gives 0.28 viewable with waits of 10 ms, and the loop 0.17. They deliver 42 Mbit/s in time, and 50 to 57 with
   long queues, so the received rate overstates the capacity. Next: weight the waits beyond the standing queue more, or control the share of failed blocks.
3. **`overload`'s goodput** is bound by overhead, not by the loop: the last hops are 99% busy. Headers and duplicates take 8% of what arrives, and substreams 10%, of which two fifths overlap main video.
   A turn's end needs the substream's last keyframe. Turns of two GOPs would gain about 2% (estimate), and double the queue's fluctuation.
4. **Few cameras oscillate**, since one turn is a large part of the capacity, and more so without link retries. Campaign seed 5100151, which is overloaded throughout, fails before and after.
5. **Refresh keyframes, catch-up, revoked resends and reserve symbols are still separate rules**, and known issues 35, 109 and 383 remain.
6. **A block is still overdue after 900 ms**, not 800. Loaded field radios confirm in 500 to 900 ms, so the substream already runs needlessly there.
7. **`long_chain`** has no second path for a probe or a packet. Its slowest blocks decode 1.7 to 1.95 s after capture.
8. **Backfill became slower on `long_chain`**: 0.91 saved by the end of one run, against 1. Its fades alone reach `kTargetTotalDelaySeconds`, so only the floor is left. Next: scale that target with the route's round trip.
