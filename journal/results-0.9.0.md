# The targets of 0.9.0, and what stands in the way

[Results](../docs/results.md) has the figures. The simulations, the campaign and the runs across machines used 6e105b88. Two fixes followed, of a trial's baseline (bug 570) and of `stream=best` (573),
and the second `fleet_update` and the runs on one host and against SRT and RIST have them. No run was discarded. The column for 0.8.0 is from that release's records, and for the newer scenarios from the study of its limits, so its seeds differ.

## The misses

| target | measurement |
| --- | --- |
| `state`: frame p99 of 500 ms | The tables below. A packet spends 84 of its 121 ms in nodes, and the ten busiest radios are 90 to 95% busy, with 18 points of that in lost frames. The slowest cameras share them. |
| `valley`: airtime of 1.25 | [Lost frames take 0.21 and duplicates 0.08](block-delivery.md). |
| `valley`: frame p99 of 160 ms | One seed of three has 168. A packet spends 42 of its 73 ms in nodes, until it is sent or resent, while no radio is over 66% busy. |
| `field_radio`: worst 1% of 0.97 | Seed 464083 lost 20 of 41,443 blocks: 10 overtaken, 8 never decoded and 2 late. None was shed. |
| `slow_cpu`: worst live ratio of 0.97 | Seed 17207 has 0.969. It had 517 blocks that were never decoded and 108 late ones, and shed only 308, as in [bug 525](cpu-shortage.md#what-stands-in-the-way). |
| `valley_link_rates` | It misses on seed 385548, whose limit is 1,087 Mbit/s, so its load is 0.55 instead of 0.41. Another map at 0.54 passed. The worst cameras share relays that are 88 to 93% busy, while the median last hop is at 73%. |
| `field_radio_loaded`, `long_chain` | [Overtaken blocks, and fades that an ideal sender cannot beat](block-delivery.md). |
| `gateway_failure_at_peak`, `overload`, `overload_3x`, `half_duplex_overload` | [One entry each](overload-traces.md#what-stands-in-the-way). |
| `all_cameras_watched`: 0.65 viewable | All three maps have a load of 1.27, against the target's 1.2. On seed 608844 the last hops are 92% busy: 65 points of main video, 6 of substream and 18 of lost frames. Every undelivered block was shed. |
| `sparse_mesh`: worst 1% of 0.999 | On seed 591864, one block of one camera was never decoded, on 15 hops with a relay that was 74% busy. With 60 cameras, the worst 1% is that camera. |
| `backfill_under_load`: 0.9999 saved | On seed 188140 the spools had not quite drained at the end. Backfill had 9% of the last hops' time, and 26% stayed idle, so it takes less than half of the spare capacity there. |
| `slow_hosts` | On seed 832514, all 192 lost blocks were lost after decoding, within 4 s. See [slow hosts](slow-hosts.md); this seed was not traced. |
| Half of the limit on shared channels, and their shown bitrate in overload | [Other links block the last hops for three quarters of their time](overload-traces.md#what-stands-in-the-way). The shown bitrate peaks at 50 Mbit/s, and is 31 to 36 from 0.9 of the limit. |
| The shown bitrate with a rate per link | 236 to 239 Mbit/s from 0.9 to 2 times the limit, and 212 at 3 times. Not traced. |
| 2,000 campaign seeds | [Nine fail](bugs/bug-567-campaign-freezes.md). |
| Fewer constants and states | [They grew](overload-traces.md), and known issues 29, 35 and 109 remain. |
| Relay cores, and latency on one host | [The profile is flat, and half of it is the kernel](wakeups.md). Relays take 1 core more than 0.8.0's, and 2 more than 0.1.0's, whose frame p99 is also lower on its radios. |
| The valley on 20 cores | [Relays get 12 cores and would take 18](cpu-shortage.md#what-stands-in-the-way). The three maps gave 0.39, 0.74 and 0.99 viewable, against 0.94 to 0.95 for 0.8.0. Airtime was 2.23, 1.80 and 1.46 of the floor, so the bad runs resend more. |
| The valley and the state across machines | [Saturated hosts](real-machines.md#the-last-series). |
| No console task over 0.1 s | On eight otherwise idle cores, the longest task was 70 ms while loading, 61 on the wall, 80 and 70 on the map, and **109** in the overview, once. [A poll of the cameras](console.md) takes up to 102 ms. |

The goodput plot's design without a substream and without repair had 6 `slow_reroute` at four times the bound.

## Trials before the last fixes

One fresh seed of most scenarios on 7203472f showed that figures from chosen seeds had been too good. The seeds differ from the published ones, so this does not measure the fixes.

| scenario | viewable; worst 1% |
| --- | --- |
| `valley_loaded` | 0.961; 0.83, and 0.967; 0.83 after the fixes |
| `valley_link_rates` | 0.996; 0.93 |
| `link_rates_rain` | 0.903; 0.58 |
| `heavy_rain` | 0.991; 0.90 |
| `half_duplex_overload` | 0.470; 0.23 |

So `valley_loaded` and `link_rates_rain` pass the published seeds, but not every seed. Four other seeds of the latter gave [0.58 to 0.82 for the worst 1%](contention.md#what-stands-in-the-way) shortly before the last fixes.
`overload_recovery` and `chain_86_percent` also missed on one unpublished seed each.

## Where the state's time goes

`ridgeline time-budget` after `simulate` on the first of the three seeds. CPU and disks take no time there. The worst 1% rose from 0.77 to 1 since [the last table](time-budget-priced-mesh.md),
and the last camera's p99 from capture to decoding fell from 2.2 to 1.4 s. The machines still mostly wait: all radios together are idle for 91% of the time.

### `state`: result and limit

| figure | measured | limit | note |
| --- | --- | --- | --- |
| frame latency p50, ms | 162 | 24 | the fastest path without loss or queues, the frame's serialization once, and 1 ms of wire |
| frame latency p99, ms | 503 | 37 | the fastest path without loss or queues, the frame's serialization once, and 1 ms of wire |
| video, Mbit/s | 7721 | 15792 | the limit is the linear program's. The gateways received 8293 of main stream, 52 of substream and 23 of backfill, with headers and duplicates |
| viewable; worst 1% of cameras | 0.9997; 1.0000 | 1; 1 |  |

### `state`: phases

| phase, ms | p50 | p99 | cameras' p99: half | 90% | last |
| --- | --- | --- | --- | --- | --- |
| last frame to decoded | 155 | 498 | 326 | 559 | 1354 |
| decoded to released | 0 | 0 | 0 | 0 | 0 |
| released to viewer | 1 | 2 | 1 | 2 | 8 |
| decoded to saved | 8 | 12 | 12 | 12 | 14 |
| frame to viewer | 162 | 503 | 355 | 588 | 1132 |

### `state`: the mean packet of the main stream

| hops | in nodes, until sent or resent, ms | in radio queues, ms | airtime and hop delay, ms |
| --- | --- | --- | --- |
| 6.8 | 84.4 | 11.7 | 24.7 |

### `state`: what the machines did

| % of the time: mean (max) | nodes | computing | waiting for cpu | waiting for disk | radio sending | radio receiving | radio deferring | wired Mbit/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| relay | 6000 | 0 | 0 | 0 | 10.9 (94.7) | 0 | 0 | 0 |
| camera | 2500 | 0 | 0 | 0 | 4.5 (22.2) | 0 | 0 | 0 |
| gateway | 21 | 0 | 0 | 0 | 1.7 (2.2) | 0 | 0 | 2296.9 (6297.5) |
| archive | 21 | 0 | 0 | 0 | 0 | 0 | 0 | 737.2 (941.9) |
| viewer | 472 | 0 | 0 | 0 | 0 | 0 | 0 | 0.0 (0.2) |

### `state`: airtime

| % of the time | busiest (10 radios) | last hop (229 radios) | gateway (21 radios) | all (8521 radios) |
| --- | --- | --- | --- | --- |
| busy: min, median, max | 90, 91, 95 | 4, 53, 91 | 1, 2, 2 | 0, 4, 95 |
| main stream | 70.8 | 43.7 | 0.0 | 7.1 |
| substream | 0.7 | 0.3 | 0.0 | 0.1 |
| backfill | 0.8 | 0.1 | 0.0 | 0.0 |
| control packets | 0.2 | 0.1 | 0.5 | 0.0 |
| lost in fades | 12.1 | 7.3 | 0.1 | 1.1 |
| lost at random | 5.9 | 3.5 | 0.0 | 0.6 |
| acks | 0.6 | 0.4 | 0.8 | 0.1 |
| probes | 0.1 | 0.1 | 0.2 | 0.0 |
| other frames | 0.1 | 0.1 | 0.2 | 0.0 |
| idle | 8.8 | 44.4 | 98.3 | 91.0 |

### `state`: why the last cameras were last

| camera | Mbit/s | hops | slowest link, Mbit/s | viewable | to decoded p99, ms | undelivered blocks | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| median | 2.7 | 5 | 95.0 |  |  |  |  |
| 2426 | 2.7 | 6 | 95.0 | 0.897 | 1203 | 1 overtaken, 3 shed | waiting for airtime (relay:861 was 91% busy for 20 s) |
| 421 | 3.8 | 2 | 95.0 | 0.899 | 1302 | 4 shed | fault (throttle relay:861); waiting for airtime (relay:861 was 91% busy for 20 s); higher bitrate |
| 548 | 14.2 | 4 | 95.0 | 0.900 | 1332 | 1 lost after decoding | fault (throttle relay:861, throttle relay:953); waiting for airtime (relay:861 was 91% busy for 20 s); higher bitrate |
| 1000 | 1.8 | 5 | 95.0 | 0.900 | 1281 | 4 shed | waiting for airtime (relay:861 was 91% busy for 20 s) |
| 2130 | 4.2 | 5 | 95.0 | 0.900 | 1261 | 1 overtaken | waiting for airtime (relay:2081 was 90% busy for 18 s); higher bitrate |
| 109 | 1.3 | 5 | 95.0 | 0.900 | 1153 | 2 overtaken | waiting for airtime (relay:954 was 87% busy for 20 s) |
| 914 | 2.1 | 7 | 95.0 | 0.933 | 1264 | 1 overtaken | waiting for airtime (relay:5246 was 92% busy for 16 s); longer route |
| 45 | 3.1 | 7 | 95.0 | 0.933 | 1172 | 1 overtaken | waiting for airtime (relay:844 was 92% busy for 12 s); longer route |
| 867 | 4.5 | 5 | 95.0 | 0.963 | 1066 | 1 shed | waiting for airtime (relay:861 was 91% busy for 20 s); higher bitrate |
| 264 | 1.9 | 6 | 95.0 | 0.964 | 1265 | 1 shed | fault (throttle relay:861, throttle relay:953); waiting for airtime (relay:861 was 91% busy for 20 s) |
