# Results of 0.4.0, on the old radio model

The host is a KVM guest with 32 AMD EPYC cores and 126 GiB of memory. History and report defines
the fields, and [scenarios/targets.json](../scenarios/targets.json) the targets.

```sh
tools/measure.py --jobs 4                          # every scenario in simulate, on its own seed and two random ones
tools/measure.py --runtime up --fresh-seeds 0 valley
```

The figures are from `ae8ec91`, on each scenario's own seed, 214877 and 936051, which were not used in tuning. Those of
`overload_no_retry` are from `9630393`, which differs only in overload without link retries.

## The valley in real time

400 cameras at 1.5 Mbit/s, 2,000 relays, 2 gateways, 3 archive nodes and 60 viewers, each a process, for 60 s. `up` keeps 18
to 23 cores busy, and needs an otherwise idle host. Each seed ran on two hosts, the second time with `9630393`.
[The journal](baseline.md) compares with version 0.1.0.

| figure | target | measured |
| --- | --- | --- |
| Viewable, worst 1% of cameras | ≥ 0.999 | 1 |
| Viewable | ≥ 0.9999 | 1 |
| Saved | ≥ 0.9999 | 1 |
| Latency from a block's first frame: p50 | | 286 to 288 ms |
| p99 | ≤ 400 ms | 369 to 419 ms; **missed in 3 of 6** |
| p99.9 | | 588 to 625 ms |
| First picture at a viewer's client, p99 | ≤ 300 ms | 2 to 5 ms |
| Airtime over the cost floor | ≤ 1.3 | 1.25 to 1.26 |
| From decoded to saved, p99 | ≤ 100 ms | 13 to 21 ms four times; **101 and 195 ms** on the second host |
| Relays, emulator included | ≤ 12 cores, 1 MiB each | 10.9 to 12.6 cores on the first host, 13.3 to 14.2 on the second; **missed in 4 of 6**. 0.58 to 0.65 MiB |
| Cameras | | 2.6 to 3.3 cores; 5.9 MiB each |
| Both gateways | | 1.9 to 2.0 cores; 212 MiB each |
| Three archive nodes | | 0.8 to 1.5 cores; 210 to 220 MiB each |

The floor for latency is 167 ms for a block to fill, and about 25 ms for ten hops. The rest is waiting for fades and
retries. The tail is cameras that have lengthened their blocks, so p99 jumps when those pass 1%.
Over half of a relay's CPU time is in the kernel, and [follows its wake-ups](runtime.md#relay-cpu-and-power).

**The host matters.** On a guest whose wake-ups cost twice as much, version 0.3.0 delivered 0.96 in one run and 0.08 in
another. The cost of a wake-up has not changed since.

## Every scenario in `simulate`

No run had a violation, and each passed `ridgeline check`. [Scaling](wired-scale.md) has the region, which meets its targets in
`simulate` and **misses them across machines**.

| scenario | field | target | measured | |
| --- | --- | --- | --- | --- |
| `valley` | `viewable_ratio_p1` | ≥ 0.999 | 1 | met |
| `valley` | `viewable_ratio` | ≥ 0.9999 | 1 | met |
| `valley` | `saved_ratio` | ≥ 0.9999 | 1 | met |
| `valley` | `latency_ms.p99` | ≤ 400 | 327 to 328 | met |
| `valley` | `first_picture_ms.p99` | ≤ 300 | 2 | met |
| `valley` | `radio_cost_over_floor` | ≤ 1.3 | 1.216 to 1.223 | met |
| `funnel` | `viewable_ratio` | ≥ 0.999 | 1 | met |
| `funnel` | `viewable_ratio_p1` | ≥ 0.97 | 1 | met |
| `funnel` | `latency_ms.p99` | ≤ 800 | 673 to 687 | met |
| `overload` | `goodput_over_bound` | ≥ 0.7 | 0.814 to 0.839 | met |
| `overload` | `watched_viewable_ratio` | ≥ 0.99 | 0.99736 to 0.99962 | met |
| `overload` | `longest_gap_ms` | ≤ 10000 | 3967 | met |
| `overload_recovery` | `recovery_ms` | ≤ 3000 | 2000 | met |
| `overload_no_retry` | `goodput_over_bound` | ≥ 0.4 | 0.600 to 0.610 | met |
| `overload_no_retry` | `watched_viewable_ratio` | ≥ 0.96 | 0.99127 to 0.99824 | met |
| `weather` | `viewable_ratio` | ≥ 0.999 | 0.99992 to 0.99998 | met |
| `weather` | `viewable_ratio_p1` | ≥ 0.97 | 1 | met |
| `weather` | `frame_drops.hop_limit` | ≤ 0 | 0 | met |
| `relay_failures` | `viewable_ratio` | ≥ 0.997 | 0.99984 to 1 | met |
| `relay_failures` | `longest_gap_ms` | ≤ 2000 | 0 to 200 | met |
| `relay_failures` | `frame_drops.hop_limit` | ≤ 0 | 0 | met |
| `gateway_failure` | `viewable_ratio` | ≥ 0.95 | 0.98356 to 0.98428 | met |
| `gateway_failure` | `longest_gap_ms` | ≤ 1500 | 600 to 800 | met |
| `valley_no_retry` | `on_time_ratio` | ≥ 0.99 | 0.99992 to 0.99997 | met |
| `valley_no_retry` | `camera_send_ratio` | ≤ 2.2 | 1.593 to 1.611 | met |
| `camera_outage` | `saved_ratio` | ≥ 1 | 1 | met |
| `camera_outage` | `longest_gap_ms` | ≤ 1000 | 270 to 307 | met |
| `archive_faults` | `saved_ratio` | ≥ 0.9999 | 1 | met |
| `archive_faults` | `viewable_ratio` | ≥ 0.9999 | 1 | met |
| `chain_30_percent` | `on_time_ratio` | ≥ 0.99 | 0.99963 to 1 | met |
| `chain_30_percent` | `link_loss.mean` | ≥ 0.028 | 0.029 | met |
| `chain_30_percent` | `camera_send_ratio` | ≤ 2.6 | 1.720 to 1.752 | met |
| `chain_86_percent` | `on_time_ratio` | ≥ 0.999 | 1 | met |
| `chain_86_percent` | `latency_ms.p99` | ≤ 900 | 647 to 674 | met |

- With `--set video.synchronized_keyframes=true`, `funnel` is 0.9996 to 0.9999 viewable, with a p99 of 894 to 912 ms.
- A single relay's death cost no stream more than one block. That is from 48 deaths in the valley, on six seeds: the busiest
  relay and a gateway's neighbor in turn, killed for 2 s every 4 s. Five blocks were lost in all.

The valley takes about 6 CPU-minutes and 7 GiB to simulate.

## Scenarios in `up`

No run had a violation or a kernel drop, and each passed `ridgeline check`. "Several" hosts are
[machines with a tunnel between them](runtime.md#measurements-of-040-in-up). The ranges include repeated runs.

| scenario | hosts | field | target | measured | |
| --- | --- | --- | --- | --- | --- |
| `funnel` | one | `viewable_ratio` | ≥ 0.999 | 0.99988 to 1 | met |
| | | `viewable_ratio_p1` | ≥ 0.97 | 1 | met |
| | | `latency_ms.p99` | ≤ 800 | 726 to 734 | met |
| `weather` | one | `viewable_ratio` | ≥ 0.999 | 0.99994 to 0.99997 | met |
| | | `viewable_ratio_p1` | ≥ 0.97 | 1 | met |
| | | `frame_drops.hop_limit` | ≤ 0 | 0 | met |
| `relay_failures` | one | `viewable_ratio` | ≥ 0.997 | 0.9992 to 0.9998 | met |
| | | `longest_gap_ms` | ≤ 2000 | 200 to 400 | met |
| | | `frame_drops.hop_limit` | ≤ 0 | 0 | met |
| | | `latency_ms.p99` | | 478 to 617 | |
| `gateway_failure` | one | `viewable_ratio` | ≥ 0.95 | 0.9826 to 0.9833 | met |
| | | `longest_gap_ms` | ≤ 1500 | 700 to 800 | met |
| | | `latency_ms.p99` | | 663 to 716 | |
| `overload_recovery` | one | `recovery_ms` | ≤ 3000 | 2000 | met |
| `overload` | several | `goodput_over_bound` | ≥ 0.7 | 0.797 to 0.839 | met |
| | | `watched_viewable_ratio` | ≥ 0.99 | 0.9961 to 0.9997 | met |
| | | `longest_gap_ms` | ≤ 10000 | 3967 | met |
| `overload_no_retry` | one, and several | `goodput_over_bound` | ≥ 0.4 | 0.553 to 0.587 | met |
| | | `watched_viewable_ratio` | ≥ 0.96 | 0.977 to 0.994 | met |
| `valley_no_retry` | several | `on_time_ratio` | ≥ 0.99 | 0.99988 to 1 | met |
| | | `camera_send_ratio` | ≤ 2.2 | 1.610 to 1.689 | met |
| `camera_outage` | several | `saved_ratio` | ≥ 1 | 0.987 once, otherwise 1 | **missed in 1 of 7** |
| | | `longest_gap_ms` | ≤ 1000 | 302 to 533 | met |
| `archive_faults` | one | `saved_ratio` | ≥ 0.9999 | 1 | met |
| | | `viewable_ratio` | ≥ 0.9999 | 0.99972 once, otherwise 1 | **missed in 1 of 6** |
| `chain_30_percent` | one | `on_time_ratio` | ≥ 0.99 | 1 | met |
| | | `link_loss.mean` | ≥ 0.028 | 0.029 | met |
| | | `camera_send_ratio` | ≤ 2.6 | 1.741 to 1.756 | met |
| `chain_86_percent` | one | `on_time_ratio` | ≥ 0.999 | 1 | met |
| | | `latency_ms.p99` | ≤ 900 | 634 to 640 | met |

- `camera_outage` missed in one of five runs on its own seed. Its archive nodes, on 2-core hosts, saved only 1,100 blocks a
  second for a while and fell 50 s behind, for an unknown reason. The other four met the target, three of them on 4-core hosts.
- `archive_faults` lost one overtaken block on its own seed, on an 8-core host. It met the target on all three seeds on the 32-core one.
- `overload_no_retry` has little margin on promise 4 when hosts are short of CPU time. Of its blocks, 99.4 to 99.99% decoded on
  one host, and 99.03 to 99.98% on several.

## Goodput against load

`tools/plot_goodput.py` simulates one gateway with 200 cameras, one run per point; goodput.csv has the data.
The defaults carry all the video up to 0.7 of the bound and 99.87% of it at 0.85, their peak. They hold 0.82, within 4%
of the peak, at twice the bound. Greedy forwarding falls to 0.32 there, and to 0.09 with loss-driven redundancy. That redundancy
does no harm by itself, since cameras shed before many packets are dropped.
