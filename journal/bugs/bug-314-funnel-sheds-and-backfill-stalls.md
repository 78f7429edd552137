# `funnel` sheds after its start, and backfill does not save the shed video

- **Found by** a rerun of the project's scenarios.
- **Symptom.** `funnel` has no faults, yet on seed 2 it is 0.9967 viewable, and `check` reports 6 `never_saved`. That rerun also failed
  0.7.0 on seeds 2 to 4, and passed it on seeds 5 to 10. Every camera stays live on its substream. The unsaved blocks are still in the spools.
- **Cause**, from a trace of `RateController` on seed 2:
  1. All nodes start together, and some routes are overloaded about 4 s later. Their price reaches 300 ms, and 60 cameras shed.
     What fills those routes was not traced.
  2. Those routes then stay at a load cost of 13 to 15 and a price of 20 to 80 ms, while `kFreeCost` is 11. A camera of rank 0 has a
     pressure of 3 to 5, so it resumes at 1 to 5% of its keyframes. The last one resumed at 41 s, 21 s after the warm-up. The route then
     carried every camera. Backfill prolongs this, probably because it raises the load cost: see the experiments.
  3. The price stays above `kMaxSparePrice` (15 ms), so these cameras' backfill waits about 35 s, and then sends one block at a time in
     the lowest queue class. Most of those attempts are not saved in time. Each halves `BackfillRateLimit`, to 6 to 15 kB/s by the end,
     where one attempt lasts about as long as the 15 s in which `check` requires a save, or longer.
  4. `check` infers spare capacity from the absence of shedding. The 70% load is relative to the links into the gateways, and says nothing
     about a saturated relay further out. Whether these routes have airtime for backfill is not established.
- **No regression was shown.** 0.5.0 is 1.0 viewable on seed 2, where one camera sheds until 12 s. But with `warmup_s=0` it sheds for
  27 s on that seed, and its `check` did not have this rule. Cameras that shed in the first 8 s, with `warmup_s=0`:

  | seed | 0.5.0 | 0.6.0 | 0.7.0 |
  | --- | --- | --- | --- |
  | 2 | 7 | 6 | 7 |
  | 3 | 74 | 87 | 67 |
  | 4 | 0 | 2 | 0 |

  On the test's map, today's `check` finds 7 to 23 `never_saved` in each of four histories of 0.5.0. The same four runs now have 5 to 23.
- **Experiments**, none of which was kept:
  - No backfill at all, on seed 2 with `warmup_s=0`: 24 cameras shed and all resumed by 10 s. With backfill, 12 shed, and the last was still
    shedding when the run ended at 30 s. So backfill does not start the shedding. This is one run of each.
  - Backfill without the 35 s wait, in three runs on the test's map: `never_saved` went from 5, 23 and 12 to 0, 22 and 17, and the saved ratio
    fell in all three. So the wait alone is not the cause there.
- **Since [bug 336's fix](bug-336-heavy-rain-is-taken-for-dead-neighbors.md)**, seed 2 sheds nothing after the warm-up and passes. Seed 3 is 0.9995 viewable, and has 2 `never_saved`.
- **Further attempts**, on seeds 1 to 10 of the test's map. None ended the symptom, and none was kept:

  | change | runs with `never_saved` | saved | viewable |
  | --- | --- | --- | --- |
  | None | 3 | 0.972 | 0.895 |
  | Backfill's airtime is not part of the load cost | 4 | 0.971 | 0.903 |
  | Resuming becomes likelier with the time spent shedding | 3 | 0.973 | 0.898 |
  | At a price of over 15 ms, the backfill's limit is at least 30 kB/s | 3 | 0.973 | 0.895 |
  | On a saturated route, backfill always waits the 35 s | 4 | 0.968 | 0.899 |
  | Random bids, so that some attempts complete | 3 | 0.971 | 0.897 |
  | Backfill expires in relays after 3 s, not 1.5 s | 1 | 0.981 | 0.897 |

  The last also took 22 seeds from 9 such runs to 4, and cost no live video in 24 runs with overload. But `funnel` still had 4 `never_saved` on seed 3, and the test's
  seed passed with 0.889 saved, against 0.885. With 7 s, and matching timeouts in the camera and the gateway, 4 of those 9 runs still failed.
- **Why.** On the test's seed, the stalled cameras' routes keep a price of about 50 to 200 ms and a load cost of 15 to 28, so live video leaves them hardly any airtime, although no camera sheds.
  Saving a block for each camera in 15 s would probably have to displace live video.
- **Test.** `Backfill.StallsOnARouteThatLiveVideoNearlyFills`, an expected failure, shows steps 3 and 4 with 24 cameras after a 4 s
  overload. No quick test shows steps 1 and 2.

## Since rates are allocated

Cameras resume in turns, and backfill has a floor that travels as live video, so it no longer depends on spare airtime. The test is now
`Backfill.ContinuesOnARouteThatLiveVideoNearlyFills`, with a plain assertion. Backfill now [passes a busy relay](../rate-allocation.md#backfill) after 100 ms, at any rate.
