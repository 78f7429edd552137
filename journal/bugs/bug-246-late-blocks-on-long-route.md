# Bug 246: routes with long links missed the live deadline

- **Found by** the fault campaign. Five seeds failed its recovery check, each with under 9 of 10 s live.
- **Symptom.** On lossy hops of up to 30 ms, 5 to 12% of a distant camera's blocks were reported missing, and only saved. It needed no fault.
- **Cause.** A block waits for its slowest packet, and each loss costs that packet a link timeout of 70 to 130 ms. On seed 930268's route the median packet took
  700 ms, and one in a hundred 1,220. A repair on request needs a round trip of 1 s, so it cannot help. The traces showed three outcomes:

  | seeds | the slowest packet… |
  | --- | --- |
  | 930268, 1200009 | made the block's age bound exceed the deadline |
  | 1200587, 1201622 | let the next block overtake it, once on a route of only three hops |
  | 1201619 | delayed a confirmation by 1.3 s, so that the camera shed |

- **The age bound is not at fault.** It already uses the fastest echo: its excess of 345 ms is that route's least delay. The waits that relays report could shorten
  it a little, but a stolen relay could forge them. It is unchanged.
- **Fix.** `TailRepair` follows each block with half as many repair symbols, at least 3, in three bursts 30 ms apart and in the lowest queue class. It acts only where a
  tenth of the confirmations take over 300 ms, and fades out with the route's cost. No format changes.

Each option ran on 81 of the campaign's hardest maps without faults, for 100 s, which is 50,100 blocks:

| option | undelivered blocks | periods of 10 s that fail the check | airtime per video byte |
| --- | --- | --- | --- |
| 0.7.0 | 310 | 41 | 22.4 |
| Short lone frames do not lower the pacer's rate | 289 | 39 | 22.3 |
| Early link resends up to a price of 100 ms | 296 | 38 | 22.4 |
| Looser limits on frames in flight and silent links | 248 | 30 | 22.7 |
| Two links after one loss instead of two | 112 | 15 | 29.9 |
| Repair symbols, 30% of the block | 25 | 0 | 30.9 |
| Repair symbols, as committed | 15 | 0 | 34.1 |

- **What failed.** Limiting the repair by the load cost. That misses the airtime of a radio's own retries, and field radios near saturation fell from 0.968 viewable to 0.886,
  or 0.919 in the lowest class. A fixed limit on the routing cost either left the longest route unrepaired (6) or still loaded those radios (8). The limit
  now grows with the route's least delay. Over three seeds those radios then had 0.947 against 0.950, and in overload 0.57 against 0.62, where
  nearly equal settings gave 0.56 to 0.65.
- **Tests.** `LongLinks/Campaign` has the five seeds. `CampaignScenario.MeetsTheLiveDeadlineOnALongRouteWithoutFaults`, `TailRepairTest`.
- **Cost.** About half as much airtime again on such routes while they have it to spare, and more at very low bitrates.

## Campaigns after the fix

| seeds | passed | failures |
| --- | --- | --- |
| 1300001 to 1302000 | 1,998 | Both fail on 0.7.0 too: [bug 276](bug-276-caught-up-pending-block-is-not-recorded.md), and 1301073, where `check` counted a camera node's pause as time to write. Both pass now. |
| 1310001 to 1312000 | 2,000 | |
| 1320001 to 1322000 | 1,999 | 1320166, with 8.5 of 10 s live; the five promises hold. |

In seed 1320166 a ring's only forward link fell silent for about 0.6 s without any injected fault, and went down. The route around the other side took 0.8 s more, and three blocks were late.
0.7.0 passes that seed, and whether that is chance was not established. No fix was tried: a longer link timeout would delay every reroute.

One run of `field_radio` gave 0.993 viewable and a p99 frame latency of 669 ms, against 0.992 to 0.993 and 664 to 673 on 0.7.0.

The repair now starts from the route's least round trip, since [load could start it](../rate-allocation.md#tail-repair-and-load).
