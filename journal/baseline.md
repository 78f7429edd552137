# The baseline

Later work is measured against the commit tagged `baseline`, `1f33acce767213f726814a6c4db617d639962172`.
Its code is that of `ffc9711`; only documents follow it.
The figures come from `7c823c6`, which differs from it only when `link_retry_limit = 0`.

| `scenarios/valley.toml`, seed 1, 32 cores, one run each | `up` | `simulate` |
| --- | --- | --- |
| `on_time_ratio` | 0.99977 | 0.99987 |
| `viewable_ratio` | 0.99845 | 0.99920 |
| `viewable_ratio_p1` | 0.96667 | 0.97000 |
| `saved_ratio` | 1 | 1 |
| `latency_ms.p99` | 404 | 375 |
| `radio_cost_over_floor` | 1.211 | 1.176 |
| Cores: relays, cameras, gateways, archive nodes | 15.7, 3.5, 1.7, 0.8 | |
| Violations, kernel drops | 0, 0 | 0, 0 |

An earlier `up` run, at `3c95b3e` and with builds on the same host, gave 0.99939 on time and 0.99598 viewable.

## Against the reworked mesh

`up`, alternating with `21c132a` on an idle 32-core host. A range covers each scenario's own seed, 52711 and 90437.

| | baseline | `21c132a` |
| --- | --- | --- |
| `valley`: viewable | 0.9947 to 0.9980 | 1 |
| `valley`: worst 1% | 0.937 to 0.967 | 1 |
| `valley`: p99 ms | 396 to 407 | 429 to 538 |
| `valley`: airtime over the floor | 1.21 to 1.22 | 1.22 to 1.27 |
| `valley`: relay cores | 14.6 to 15.5 | 13.9 to 14.5 |
| `valley`: relay PSS, MiB in all | 865 to 910 | 1,507 to 1,571 |
| `weather`: viewable | 0.972 to 0.986 | 0.9998 to 0.9999 |
| `weather`: worst 1% | 0.887 to 0.930 | 0.99 to 1 |
| `relay_failures`: viewable | 0.974 to 0.987 | 0.9994 to 0.9997 |
| `relay_failures`: p99 ms | 459 to 494 | 544 to 553 |

The valley's p99 was a regression that `simulate` did not show. Stalls while 2,400 processes started made blocks overdue, and
most cameras then kept 300 ms blocks for the whole run. Ignoring the first 5 s and counting one overdue block per second gave
395 ms in one run, in which 3 blocks were overtaken. It also raised the share of `chain_86_percent` seeds that lose a block
from 2 to 5 of 32. So delivery is better than the baseline's and latency equal, but airtime is about 5% higher, and relays
use more memory, probably for retained packets.

## Against version 0.3.0

`up`, alternating with `e6e733a` on an idle 32-core host, on each scenario's own seed, 618203 and 274459. The host was disturbed
during the first seed: its CPUs waited 645 s in all during the baseline's five runs, and 102 s during the others.

| | baseline | `e6e733a` |
| --- | --- | --- |
| `valley`: viewable | 0.426, 0.9997, 0.9973 | 0.99998, 1, 1 |
| `valley`: p99 ms | 1,854, 393, 411 | 362, 349, 355 |
| `valley`: airtime over the floor | 2.97, 1.200, 1.209 | 1.256, 1.244, 1.257 |
| `valley`: relay cores | 19.0, 14.0, 14.6 | 13.3, 10.6, 11.0 |
| `valley`: relay PSS, MiB in all | 1,923, 853, 872 | 1,239, 1,125, 1,186 |
| `weather`: viewable | 0.940, 0.987, 0.979 | 0.9963, 0.9998, 0.9996 |
| `relay_failures`: viewable | 0.942, 0.984, 0.982 | 0.9994, 0.9992, 0.9986 |
| `relay_failures`: p99 ms | 661, 523, 473 | 531, 554, 523 |
| `gateway_failure`: viewable | 0.843, 0.979, 0.965 | 0.976, 0.980, 0.982 |
| `gateway_failure`: p99 ms | 1,701, 624, 801 | 839, 705, 714 |
| `funnel`: viewable | 0.295, 0.9994, 0.9997 | 1, 1, 0.99997 |
| `funnel`: p99 ms | 1,884, 672, 682 | 734, 724, 721 |

On the undisturbed seeds the valley's p99 is 12% lower and its relays take a quarter less CPU time. Airtime is still 4% higher
than the baseline's, which is the cost of the retries, probes and ack copies that raised delivery.

## Against version 0.4.0

The valley in `up`, alternating with `55f4306` on seeds 1, 502117 and 860443. That commit precedes the
[longer hold](block-length.md#the-threshold) of long blocks. The host was disturbed except on the second seed.

| | baseline | `55f4306` |
| --- | --- | --- |
| Viewable | 0.9982, 0.9967, 0.9939 | 1, 1, 1 |
| p99 ms | 402, 395, 391 | 362, 352, 359 |
| p99.9 ms | 461, 468, 474 | 545, 507, 555 |
| Airtime over the floor | 1.209, 1.207, 1.213 | 1.253, 1.255, 1.258 |
| Relay cores | 15.2, 14.7, 14.3 | 14.0, 11.9, 11.6 |
