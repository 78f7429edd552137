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
0.5.0, so that loss came with 0.6.0 or 0.7.0. It was [bug 336](bug-336-heavy-rain-is-taken-for-dead-neighbors.md), which has since been fixed.

`funnel` ran on seeds 2 to 10. 0.7.0 failed `check` on three and 0.8.0 on one ([bug 314](bug-314-funnel-sheds-and-backfill-stalls.md)).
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
