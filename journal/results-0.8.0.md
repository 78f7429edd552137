# What the fixes of 0.8.0 cost together

## Against 0.7.0

Three alternating runs each, on an otherwise idle 32-core EPYC guest, at 33d94b5. Only the fixes of bugs 308, 310 and 311 followed.
`valley` ran in `up` for 20 s, and the others in `simulate` on their own seed, 7001 and 7002. No run had a violation.

| scenario | version | viewable | live, worst 1% | frame p99, ms |
| --- | --- | --- | --- | --- |
| `valley` | 0.7.0 | 0.9939, 1, 1 | 1 | 831, 402, 324 |
| | 0.8.0 | 0.9998, 1, 1 | 1 | 456, 426, 366 |
| `gateway_storm` | 0.7.0 | 0.945, 0.954, 0.933 | 0.979, 0.985, 0.967 | 1,072, 1,034, 1,113 |
| | 0.8.0 | 0.945, 0.956, 0.933 | 0.972, 0.986, 0.973 | 1,060, 1,028, 1,130 |
| `overload_3x` | 0.7.0 | 0.161, 0.154, 0.154 | 0.987, 0.987, 1 | 1,230, 1,329, 1,227 |
| | 0.8.0 | 0.161, 0.158, 0.154 | 0.987, 0.987, 1 | 1,230, 1,312, 1,227 |

All of the valley's footage was saved. 0.7.0's first run lost CPU time to other guests. `gateway_storm` had 0.962 to 0.976 viewable on
0.5.0, so that loss came with 0.6.0 or 0.7.0. It was [bug 336](bugs/bug-336-heavy-rain-is-taken-for-dead-neighbors.md), which has since been fixed.

`funnel` ran on seeds 2 to 10. 0.7.0 failed `check` on three and 0.8.0 on one ([bug 314](bugs/bug-314-funnel-sheds-and-backfill-stalls.md)).
Under 0.999 was viewable on three seeds in each.

## Against 0.5.0

One run of each scenario on its own seed, at 0f7f4ac, before the fixes of bugs 289 to 313. All but `funnel` passed `check`.

| scenario | viewable: 0.5.0 | now | live, worst 1%: 0.5.0 | now | frame p99, ms: 0.5.0 | now |
| --- | --- | --- | --- | --- | --- | --- |
| `valley` | 1.0000 | 1.0000 | 1.000 | 1.000 | 152 | 152 |
| `funnel` | 1.0000 | 0.9967 | 1.000 | 1.000 | 288 | 287 |
| `overload` | 0.6806 | 0.6779 | 1.000 | 1.000 | 487 | 509 |
| `overload_recovery` | 0.8522 | 0.8492 | 0.976 | 0.970 | 1282 | 1278 |
| `chain_30_percent` | 1.0000 | 1.0000 | 1.000 | 1.000 | 895 | 889 |
| `valley_no_retry` | 0.9999 | 1.0000 | 1.000 | 1.000 | 891 | 887 |
| `overload_no_retry` | 0.6448 | 0.7811 | 0.999 | 1.000 | 936 | 938 |
| `chain_86_percent` | 1.0000 | 1.0000 | 1.000 | 1.000 | 275 | 264 |
| `weather` | 1.0000 | 0.9995 | 1.000 | 1.000 | 303 | 349 |
| `relay_failures` | 0.9996 | 0.9994 | 1.000 | 1.000 | 164 | 172 |
| `gateway_failure` | 0.9975 | 0.9945 | 1.000 | 0.993 | 287 | 348 |
| `archive_faults` | 1.0000 | 1.0000 | 1.000 | 1.000 | 89 | 89 |
| `camera_outage` | 0.9812 | 0.9813 | 0.829 | 0.830 | 147 | 149 |
| `region` | 1.0000 | 1.0000 | 1.000 | 1.000 | 121 | 121 |
| `gateway_failure_at_peak` | 0.9466 | 0.9390 | 1.000 | 0.987 | 398 | 488 |
| `gateway_storm` | 0.9737 | 0.9450 | 0.993 | 0.972 | 844 | 1060 |
| `overload_3x` | 0.1592 | 0.1610 | 0.987 | 0.987 | 1248 | 1230 |
| `night_backfill` | 0.5990 | 0.5990 | 0.200 | 0.200 | 65 | 66 |
| `access_overhead` | 1.0000 | 1.0000 | 1.000 | 1.000 | 324 | 326 |
| `field_radio` | 0.9920 | 0.9932 | 0.993 | 0.997 | 664 | 669 |
| `slow_cpu` | 0.9845 | 0.9859 | 0.992 | 0.991 | 606 | 728 |

## The published scenario table

All 63 runs of `tools/results.py scenarios` were repeated at ebc81a4, on an otherwise idle 32-core EPYC guest with 126 GiB. Each job ran once, as
`--only JOB --save FILE` with 1 to 8 threads, and `--merge` stored the records. That took 21 minutes and 10 CPU-hours. No run was discarded.
The random seeds differ from 0.5.0's, so only each scenario's own seed is a pair.

| scenario | viewable: 0.5.0 | ebc81a4 | longest freeze, ms: 0.5.0 | ebc81a4 | frame p99, ms: 0.5.0 | ebc81a4 |
| --- | --- | --- | --- | --- | --- | --- |
| `valley` | 1.0000 | 1.0000 | 0 | 0 | 149–152 | 144–151 |
| `funnel` | 1.0000 | 0.9955–1.0000 | 0 | 0 | 273–288 | 269–286 |
| `overload` | 0.6615–0.6806 | 0.6451–0.6720 | 0–533 | 0–533 | 465–526 | 489–540 |
| `overload_recovery` | 0.8304–0.8522 | 0.8354–0.8464 | 1700–2300 | 1467–1633 | 1268–1282 | 1246–1274 |
| `chain_30_percent` | 0.9994–1.0000 | 1.0000 | 0 | 0 | 894–905 | 889–919 |
| `valley_no_retry` | 0.9997–0.9999 | 0.9999–1.0000 | 500–800 | 0 | 886–891 | 889 |
| `overload_no_retry` | 0.5965–0.6478 | 0.7275–0.7855 | 533 | 0–467 | 936–949 | 932–948 |
| `chain_86_percent` | 1.0000 | 1.0000 | 0 | 0 | 266–275 | 264–275 |
| `weather` | 0.9999–1.0000 | 0.9999 | 0 | 0 | 294–303 | 291–307 |
| `relay_failures` | 0.9994–0.9996 | 0.9993–0.9996 | 0 | 0 | 164–177 | 161–170 |
| `gateway_failure` | 0.9955–0.9975 | 0.9933–0.9958 | 0 | 500–867 | 268–301 | 313–366 |
| `archive_faults` | 1.0000 | 1.0000 | 0 | 0 | 87–89 | 89–92 |
| `camera_outage` | 0.9810–0.9812 | 0.9810–0.9813 | 444–523 | 444–522 | 147–153 | 147–152 |
| `region` | 1.0000 | 1.0000 | 0 | 0 | 121–124 | 121–124 |
| `gateway_failure_at_peak` | 0.9192–0.9693 | 0.9411–0.9491 | 0–533 | 700–1000 | 304–444 | 463–513 |
| `gateway_storm` | 0.9624–0.9758 | 0.9719–0.9762 | 467–533 | 500–533 | 809–867 | 832–861 |
| `overload_3x` | 0.1473–0.1592 | 0.1405–0.1660 | 533 | 533 | 1183–1271 | 1204–1319 |
| `night_backfill` | 0.5990–0.5993 | 0.5990–0.5991 | 230–497 | 320–800 | 60–68 | 64–69 |
| `access_overhead` | 1.0000 | 1.0000 | 0 | 0 | 311–324 | 324–346 |
| `field_radio` | 0.9920–0.9927 | 0.9783–0.9924 | 133–533 | 400–1000 | 664–673 | 679–843 |
| `slow_cpu` | 0.9844–0.9853 | 0.9826–0.9866 | 533 | 533–933 | 606–724 | 727–751 |

- **Two runs fail `check`**: `funnel` on seed 145999 with 6 `never_saved`, and `gateway_failure_at_peak` on seed 503058 with 4. That is the symptom of
  [bug 314](bugs/bug-314-funnel-sheds-and-backfill-stalls.md), but neither was traced. 0.5.0's `check` did not have that rule.
- **More missed targets.** `field_radio` is under 0.99 viewable on both random seeds, and that `funnel` run is under 0.999. `overload_recovery` is under 0.85
  on three seeds, against two.
- **Worse, within their targets.** `gateway_failure` and `gateway_failure_at_peak` freeze for longer. They, `slow_cpu` and `access_overhead` have a higher p99.
- **Better.** `overload_no_retry` has more viewable video, although its worst 1% of cameras fell from 0.03–0.11 to 0. `gateway_storm` is back at 0.5.0's level.

The two failed runs and the two of `field_radio` were then repeated once on 0.7.0, and once at a4add93, which has the fix of
[bug 365](bugs/bug-365-slowed-radios-reroute-later.md). These do not replace the published records. The seeds were chosen for being bad at ebc81a4, so they do not compare the versions fairly.
Cells give the viewable ratio, the frame p99 in ms, and the count of `never_saved`.

| scenario | seed | 0.7.0 | ebc81a4 | a4add93 |
| --- | --- | --- | --- | --- |
| `funnel` | 145999 | 1.0000, 280, 0 | 0.9955, 283, **6** | 0.9990, 286, **2** |
| `gateway_failure_at_peak` | 503058 | 0.9411, 392, 0 | 0.9411, 465, **4** | 0.9389, 464, 0 |
| `field_radio` | 809283 | 0.9831, 747, 0 | 0.9867, 724, 0 | 0.9728, 821, 0 |
| `field_radio` | 942924 | 0.9794, 858, 0 | 0.9783, 843, 0 | 0.9824, 783, 0 |

So 0.7.0 also misses `field_radio`'s target on those seeds. 0.5.0 was not run on them.

## The release's code

`valley` in `up` for 20 s, alternating, on a 32-core EPYC guest at a6b9905. Every run saved all footage and passed `check`. The first pair lost CPU time to other guests.

| version | viewable | frame p50, ms | frame p99, ms | airtime over the cost floor |
| --- | --- | --- | --- | --- |
| 0.7.0 | 0.9951, 0.9994, 1 | 322, 214, 173 | 804, 567, 487 | 1.37, 1.41, 1.41 |
| 0.8.0 | 0.9986, 0.9998, 1 | 234, 183, 176 | 661, 472, 453 | 1.55, 1.52, 1.51 |

Two campaigns of 2,000 fresh seeds: from 2100001 at ebc81a4, all passed. From 2200001 at a4add93, whose mesh and camera are the release's, all but 2200027
passed. That seed freezes a camera without a substream for 6.5 s, on 0.7.0 too, which is [bug 35](bugs/bug-035-long-freezes.md).

## The scenarios

In `simulate` on ebc81a4, on each scenario's own seed and two random ones, against the targets of that time.

| scenario | viewable | viewable, worst 1% | live, worst 1% | longest freeze, ms | frame p50, ms | frame p99, ms | missed targets |
| --- | --- | --- | --- | --- | --- | --- | --- |
| valley | 1 | 1 | 1 | 0 | 68–74 | 144–151 | none in 3 |
| funnel | 0.9955–1 | 0.967–1 | 1 | 0 | 116–127 | 269–286 | `viewable_ratio` **0.99548** (≥ 0.999) in 1/3; `viewable_ratio_p1` **0.96667** (≥ 0.999) in 1/3; `violations` **6** (≤ 0) in 1/3; `check` **failed** in 1/3 |
| overload | 0.6451–0.672 | 0 | 0.991–1 | 0–533 | 145–165 | 489–540 | none in 3 |
| overload_recovery | 0.8354–0.8464 | 0.683–0.692 | 0.966–0.972 | 1467–1633 | 79–89 | 1246–1274 | `viewable_ratio` **0.83535–0.84644** (≥ 0.85) in 3/3 |
| chain_30_percent | 1 | 1 | 1 | 0 | 509–531 | 889–919 | none in 3 |
| valley_no_retry | 0.9999–1 | 1 | 1 | 0 | 513–518 | 889 | none in 3 |
| overload_no_retry | 0.7275–0.7855 | 0 | 1 | 0–467 | 573–597 | 932–948 | none in 3 |
| chain_86_percent | 1 | 1 | 1 | 0 | 126 | 264–275 | none in 3 |
| weather | 0.9999 | 1 | 1 | 0 | 84–89 | 291–307 | none in 3 |
| relay_failures | 0.9993–0.9996 | 0.975–0.983 | 1 | 0 | 72–76 | 161–170 | none in 3 |
| gateway_failure | 0.9933–0.9958 | 0.93–0.931 | 0.993 | 500–867 | 82–85 | 313–366 | none in 3 |
| archive_faults | 1 | 1 | 1 | 0 | 34–35 | 89–92 | none in 3 |
| camera_outage | 0.981–0.9813 | 0.8 | 0.828–0.831 | 444–522 | 68–73 | 147–152 | none in 3 |
| region | 1 | 1 | 1 | 0 | 56–58 | 121–124 | none in 3 |
| gateway_failure_at_peak | 0.9411–0.9491 | 0.508–0.587 | 0.991–0.992 | 700–1000 | 98–110 | 463–513 | `violations` **4** (≤ 0) in 1/3; `check` **failed** in 1/3 |
| gateway_storm | 0.9719–0.9762 | 0.802–0.82 | 0.993 | 500–533 | 89–94 | 832–861 | none in 3 |
| overload_3x | 0.1405–0.166 | 0 | 0.987–1 | 533 | 356–406 | 1204–1319 | none in 3 |
| night_backfill | 0.599–0.5991 | 0.196–0.198 | 0.2 | 320–800 | 8–10 | 64–69 | none in 3 |
| access_overhead | 1 | 1 | 1 | 0 | 112–129 | 324–346 | none in 3 |
| field_radio | 0.9783–0.9924 | 0.896–0.927 | 0.991–1 | 400–1000 | 246–264 | 679–843 | `viewable_ratio` **0.97834–0.98669** (≥ 0.99) in 2/3; `frame_latency_ms.p99` **679–843** (≤ 600) in 3/3 |
| slow_cpu | 0.9826–0.9866 | 0.908–0.925 | 0.991–0.992 | 533–933 | 95–98 | 727–751 | none in 3 |

Hardware: AMD EPYC, 32 cores, 126 GiB.

Two runs **fail `check`** with `never_saved`: footage was not yet in the archive although `check` inferred spare capacity.
They are `funnel` on seed 145999 and `gateway_failure_at_peak` on seed 503058. That is the symptom of known issue 314,
but neither run was traced.
