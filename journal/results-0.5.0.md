# Results of version 0.5.0

The figures, including the rows marked `current`, are from version 0.5.0 unless they name another.

## Real time

In `up`, with about 2,500 processes on one otherwise idle host, which they keep nearly full. During the first two
rows it also lost CPU time to other guests.

| scenario | viewable | viewable, worst 1% | live, worst 1% | longest freeze, ms | frame p50, ms | frame p99, ms | missed targets |
| --- | --- | --- | --- | --- | --- | --- | --- |
| valley | 0.9997 | 0.975 | 1 | 0 | 228 | 575 | `viewable_ratio_p1` **0.975** (≥ 0.999) in 1/1; `viewable_ratio` **0.99967** (≥ 0.9999) in 1/1; `radio_cost_over_floor` **1.42289** (≤ 1.25) in 1/1; `frame_latency_ms.p50` **228** (≤ 80) in 1/1; `frame_latency_ms.p99` **575** (≤ 160) in 1/1 |
| gateway_storm | 0.7356 | 0.4 | 0.844 | 2467 | 435 | 1556 | `viewable_ratio` **0.73557** (≥ 0.99) in 1/1; `live_ratio_p1` **0.84381** (≥ 0.98) in 1/1; `longest_freeze_ms` **2467** (≤ 1500) in 1/1; `viewable_ratio_p1` **0.4** (≥ 0.95) in 1/1 |
| gateway_failure_at_peak | 0.9258 | 0.525 | 0.992 | 467 | 177 | 625 | `viewable_ratio` **0.92582** (≥ 0.96) in 1/1; `viewable_ratio_p1` **0.525** (≥ 0.9) in 1/1 |
| overload | 0.6515 | 0 | 1 | 467 | 194 | 512 | `goodput_over_bound` **0.7488** (≥ 0.78) in 1/1; `viewable_ratio_p1` **0** (≥ 0.45) in 1/1 |
| overload_3x | 0.1572 | 0 | 0.987 | 533 | 403 | 1271 | `goodput_over_bound` **0.46542** (≥ 0.5) in 1/1 |

Hardware: AMD EPYC, 32 cores, 126 GiB.

In three runs of `valley` for 20 s, version 0.8.0 had 0.9986–1 viewable and all video saved, a frame p50 of 176–234 ms and a
p99 of 453–661 ms. Alternating with it, 0.7.0 had 0.995–1, 173–322 ms and 487–804 ms. Each one's worst run lost CPU time to other guests.

Against earlier versions, alternating, on their radio model (`fade_loss = 0.95`). The valley is measured for 20 s. The
targets are half of 0.4.0's p99 with no more relay CPU time, 99% viewable on four fifths of the cores that 0.4.0 uses,
and 50% on half of them. Airtime is relative to the cost floor.

| scenario | version | viewable | viewable, worst 1% | frame p50, ms | frame p99, ms | relay cores | all cores | airtime | violations | runs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| valley | current | 0.9998–1 | 1 | 142–180 | 314–399 | 17.6–17.7 | 26.8 | 1.43–1.45 | 0 | 3 |
| valley | 0.4.0 | 1 | 1 | 203–217 | 345–452 | 12.7–16.6 | 19.5–24.2 | 1.25–1.27 | 0 | 3 |
| valley | 0.1.0 | 0.9458–0.9995 | 0.81–1 | 214–250 | 371–812 | 14.6–17.5 | 21–24.4 | 1.21–1.27 | 0 | 3 |
| relay_failures | current | 0.9985–0.9992 | 0.967 | 105–119 | 289–325 | 13.8–15.3 | 21.7–23.6 | 1.57–1.59 | 0 | 3 |
| relay_failures | 0.4.0 | 0.9994–0.9997 | 0.977–0.98 | 202–209 | 408–465 | 9.7–12 | 15.7–19.1 | 1.3–1.32 | 0 | 3 |
| gateway_failure | current | 0.9764–0.9857 | 0.877–0.907 | 195–207 | 657–767 | 18.3–18.7 | 27.1–27.6 | 1.73–1.74 | 0 | 3 |
| gateway_failure | 0.4.0 | 0.9184–0.9811 | 0.86–0.949 | 226–284 | 671–1478 | 14.1–17.4 | 20.9–25 | 1.39–1.52 | 0 | 3 |
| valley on 14 cores | current | 0.4948–0.6844 | 0 | 808–874 | 1393–1520 | 7.7–7.8 | 12.5–12.7 | 1.43–1.51 | 0 | 3 |
| valley on 14 cores | 0.4.0 | 0.0004–0.0219 | 0–0.002 | 1040–1522 | 1821–1860 | 8–8.8 | 10.9–11.8 | 15.19–263.01 | 77–126 | 3 |
| valley on 9 cores | current | 0.0878–0.1864 | 0 | 1038–1093 | 1688–1711 | 4.9–5 | 8.2–8.3 | 2.08–3.31 | 0–1 | 3 |
| valley on 9 cores | 0.4.0 | 0.0001–0.0008 | 0 | 1303–1477 | 1774–1873 | 5.9 | 8–8.2 | 224.8–631.85 | 51–160 | 3 |

Hardware: AMD EPYC, 32 cores, 126 GiB; Intel(R) Xeon(R) Processor, 32 cores, 126 GiB.

**All four targets are missed.** `relay_failures` and the core limits are from the Xeon and an earlier build, so they compare
only within their pairs. Alternating with 0.1.0, the current p99 was 256–378 ms.

## Across machines

In [`up` on several hosts](../docs/testbed.md#running-up), at full load for 30 s, on three seeds per series. The hosts are shared
8-core guests, chosen for their low timer jitter. Every `region` run warned of at least one overloaded host.

| `region` | viewable | worst 1% (target 0.999) | frame p99, ms (target 300) | violations |
| --- | --- | --- | --- | --- |
| 78 hosts | 0.9994–1 | 1, **0.983, 0.967** | 283, **345, 700** | 0 |
| 90 hosts | 1 | 1, 1, 1 | **347, 349, 312** | 0 |
| 88 busier hosts, with up to 65% steal time | 0.9925–0.9941 | **0.633, 0.85, 0.75** | **742, 780, 989** | **2** in one run, with a freeze of 16 s |
| 78 hosts; a gateway's host and one with two archive nodes lose power (one run) | 0.9984 | 0.95 | 661 | 0 |

In `valley` on 22 hosts, a gateway's host is cut off, loses power and returns after 15 s. The longest freezes were 1.5, 1.4
and **2.5 s** (target 1.5), with 0.91–0.95 viewable and no violation.

## Components

On shared 32-core EPYC and Xeon hosts.

| subject | measured | command |
| --- | --- | --- |
| Picture age in Chromium, p95 | 184–192 ms (target 250) | `npm --prefix web run bench:age -- 8 60` |
| A wall of 16 tiles | 2.5 cores; 1.0 on substreams | `npm --prefix web run bench -- 16` |
| Viewers of 16 tiles per gateway, without TLS | 2,155–2,262; 505 with early frames | `overload_bench crowd --viewers 3000 --threads 7` |
| 60 consoles poll 2,000 cameras | **0.15 cores** (target 0.1), off the video threads | `overload_bench polling` |
| Frame fan-out per core | 209–258 MB/s; MediaMTX 82–88 | `overload_bench crowd --viewers 60 --early-frames`, `bench/http/measure_mediamtx.py` |
| Click to moved picture over 12 hops, p95 | 348–392 ms in five runs (target 400) | `npm --prefix web run bench:steering` |
| Decoded to saved at 75 MB/s, p99 (0.4.0, 8 cores) | 17–19 ms (target 100); 69–97 ms at 225 MB/s | `archive_bench throughput --nodes 1` |
| Archive restart with 30 days of index; seek (the same) | 1.9–2.4 s; at most 48 ms | `archive_bench generate`, `restart` |
| Cameras per gateway | 3,000, on 6.0–6.1 of 8 cores in three runs | `camera_load_bench --cameras 3000 --gateway-cpus 0-7` |
| Wired messages per gateway, at ten times the size | 1.57 times; the busiest 5.4 times | `wired_scale_bench` |
| Severalfold overload, 200 seeds | No freeze over 5 s; the longest 4.6 s | `tools/audit/simulate_overload.py --first-seed 545003 --seeds 200` |
| Fault campaign, 2,000 seeds (0.8.0) | **One fails**: a freeze of 6.5 s without a substream and with a GOP of 4.8 s, as in 0.7.0 (known issue 35) | `./run campaign --first-seed 2200001 --seeds 2000` |
| Behind `tc tbf`, rate configured ten times too high | 107–110% of the right rate's delivery (target 90%) | `./run test -L network` |
