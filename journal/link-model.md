# A model per link and a scheduler per radio

All figures are from `simulate`, one run each unless seeds are named. Most come from reduced maps of 200 to 250 relays with one
gateway, measured for 8 to 10 s. The router and the cameras' rate control were replaced at the same time, so only figures within
one table row or sentence compare. Near saturation, two runs of one design differ by about 0.03 viewable.

## The problem

The `Pacer` knew one rate per node, and inferred it from delays. Three detectors explained its errors, and three places limited
what was in flight. With a rate per link, the slowest links carried 31% of the bytes in 64% of the time. On field radios, relays
that were 80 to 90% busy estimated 14 to 77%, and acks and probes took more airtime than the video. In the valley, duplicates cost
0.17 of the floor, and an ack covered 2.5 frames. In heavy rain, links went down thousands of times, because probes missed the gaps
between fades.

## The design

| part | job |
| --- | --- |
| `AirtimeEstimator` | The receiver measures a link's rate from the spacing of an aggregate's frames. Jitter and queues do not affect it. |
| `LinkSurveyor` | Trains of probes measure idle links. |
| `LinkModel` | Airtime, round trips, reception rate, and the share of timeouts that lost acks cause |
| `ChannelMeter` | A model of one radio's FIFO. Access, reception and retries are hypotheses, each weighted by how much of its delay acks confirm. |
| `ChannelScheduler` | Batches, whole aggregates, and a window of airtime with one cumulative counter for all links |
| `LossDetector`, `LinkSender` | One timeout, probes, and when to resend |

Mean estimates of the relays on the reduced maps:

| radio | a frame's airtime, µs (true) | reception weight | access time, µs (true) |
| --- | --- | --- | --- |
| Ideal, 60 Mbit/s | 190 (190) | 0.00 | 0 (0) |
| Field, 130 Mbit/s | 93 (88 and retries) | 0.94 to 0.99 | 198 (200) |
| MAC scheduler | Not compared | 0.78 to 0.90 | 190 to 199 (200) |

**It is not smaller.** The files of this mechanism grew from 1,695 to about 2,200 lines and from 105 to about 115 constants; the router lost
another seven. `bool` fields rose from 15 to 26, and time fields fell from 27 to 22. Measuring links and radios is new work. The rest
came back one test at a time, as the last table shows.

## What it gained by itself

The first version, with 0.8.0's cameras and router, and a temporary airtime weight in the latter:

| map | 0.8.0 | first version |
| --- | --- | --- |
| Eighth valley: airtime; p50/p99 in ms; polls per packet | 1.36; 73/142; 0.83 | 1.30; 74/154; 0.90 |
| Calm field radios: the same | 6.59; 196/436; 0.61 | 5.89; 179/373; 0.47 |
| Loaded field radios: viewable; p99; polls | 0.991; 595; 0.37 | 1; 487; 0.29 |
| Access overhead: airtime; p99; polls | 2.00; 190; 0.75 | 1.76; 156; 0.65 |
| Heavy rain: viewable | 0.56 | 0.88 |
| Half-duplex overload: viewable | 0.42 | 0.63 to 0.74 |

Whole scenarios, shortened to 8 to 12 s, with the new router and cameras. The last changes to the window came after the first two rows.

| scenario | result | target |
| --- | --- | --- |
| `valley` | All viewable; airtime 1.29; 77/156 ms | 1.25; 80/160 |
| `access_overhead` | All viewable; p99 231 ms | 400 |
| `field_radio_loaded` | 0.961, worst 1% 0.69; p99 1,020 ms. Before those changes, 0.75 and 0.15. | 0.999, 0.99; 700 |
| `heavy_rain` | 0.82, worst 1% 0.31 | 0.99, 0.93 |
| 20 s of `gateway_storm`'s rain over one gateway, without its failures | 0.968, worst 1% 0.80 | 0.99, 0.95 |

At full length, on the final code and other seeds than the scenarios' own:

| scenario, seed | viewable; worst 1% | target |
| --- | --- | --- |
| `link_rates`, 71 and 73 | 0.958, 0.67; 0.920, 0.63 | 0.995, 0.97 |
| `link_rates_rain`, 71 | 0.744, 0.35 | 0.97, 0.9 |
| `shared_channels`, 71 | 0.995, 0.90 | 0.99, 0.95 |

## Ambiguous timeouts

A probe now goes only directly, and its answer returns on two paths. Data can ask for such a copy of its ack too. Eighth valley, two seeds:

| copies of data's acks | airtime | p50/p99, ms | polls per packet |
| --- | --- | --- | --- |
| None | 1.243 | 80/164 | 0.77 |
| For watched packets that have waited 45 ms | 1.267 | 79/161 | 0.82 |
| Kept: the same from 25 ms | 1.267 | 76/156 | 0.85 |
| For all watched packets (one seed) | 1.291 | 75/156 | 0.90 |

Copies buy latency, and not airtime: waiting for a probe avoids as many duplicates. They are sent only on links whose timeouts are
often due to lost acks, and never where channel access is expensive.

## The window

| design | result |
| --- | --- |
| Multiplicative decrease on delay, with an ambient delay that decays | It collapsed beside foreign traffic (0.62 on time), and let 50 ms queue in a slow radio. |
| Kept: a round trip, plus an excess, less twice the measured wait | The wait is bounded whatever share of the channel the radio gets. |
| Draining every 500 ms to sample the ambient delay, at any wait over 5 ms | Loaded field radios: 0.985 viewable, against 0.995 without drains. One test of foreign traffic needs them, so they start at 40 ms. |
| Twice the excess, longer aggregates and half the batch interval on field radios | 0.995 to 1; p99 622 to 549 ms |
| No data on a silent link | Rain: 0.84 to 0.54. Blind frames use the time in which only the reverse direction has faded. Radios that retry send none. |
| Frames on lossy links load the window less | Rain: 0.84 to 0.87, and with the exponent 4 instead of 2, 0.91 to 0.93 |

Probing every link densely from 250 ms of silence cut the link failures in rain from about 950 to 105, together with the new router.

## What failed

| attempt | result |
| --- | --- |
| Landing the estimators, with or without dense probes, on the old `Pacer` | Its jitter tests failed on two or three seeds. |
| The receiver repeats its ack 12 times in rain | Half the link failures, but 0.966 to 0.973 viewable, which is within the noise |
| Old packets skip probes, or take two links, in rain | No gain |
| A packet never passes its camera's earlier ones in a queue, whatever its bid | Overtaken blocks: 16.5 to 13.5 on field radios, and 20.5 to 21.5 in rain. Most overtaking is therefore between paths. |
| Rarer probes on links that nothing waits for | 2% fewer polls, and more airtime |
| Timeouts of two deviations and 1 ms | p50 5 ms lower, for 10% more airtime |
| Counting an ack's airtime as access time, so that slow radios batch | The worst camera's live ratio fell from 0.50 to 0.39. |
| Least squares for the weights | One slowdown made a full-duplex radio count reception for many seconds. |

## What the tests brought back

| case | what went wrong | rule |
| --- | --- | --- |
| A radio slows 80-fold | Each idle link kept its old rate, and trial frames silenced 14 links, which were all probed | One abrupt slowdown, also of an incoming link, is assumed for all. Trials and probes back off while two links are silent. |
| A radio slows fourfold | That was just below the first threshold, so pictures froze for 10 s: 0.70 live against 0.93 in 0.8.0. Ten other parameters gained at most 0.03. A timeline of the substream showed that only the onset differed. | The factor is 2.5, which gives 0.93. |
| Relays need 9 ms of CPU time a frame | That spacing passed for airtime, and slowed the pacing further: 0.21 live against 0.39 in 0.8.0. Timeouts, windows and aggregates changed nothing. | Slowdowns are ignored while CPU time is short, which gives 0.44. |
| Timestamps of 1 ms | Pairs of frames locked onto twice their airtime | Aggregates span several ticks, and early departures correct the model. |
| A token bucket | Short bursts seem infinitely fast | A rate doubles at most every 200 ms. |
| Jitter | Bunched frames seem fast, and the correction looked like a slowdown | Only a slowdown to over 4 ms a frame counts. |
| A neighbor short of CPU time | Its socket queued what the radio's window allowed: five times the long freezes | It gets one aggregate at a time. This is a second limit, per link. |
| A queue of 8 frames in the radio | Its drops look like radio loss | `OverflowDetector` stays. |

## What stood in the way

[Loss recovery](loss-recovery.md) continues from here.

- **`heavy_rain`.** Two relays expire packets while the last hops idle 26% of the time, and a sixth of all transmissions move
  sideways. Half of the last hops' data is lost in fades.
- **Field radios near saturation.** Fades take 15% of the busiest radios' time, and reception 32%. Blocks are overtaken across paths
  whose queues differ. A gateway or viewer cannot wait for them, so the slowest path must get shorter, or repair symbols must replace it.
- **The valley's airtime.** 2.5% of the packets are still duplicated at each hop. A next hop that depends on the packet would make
  copies meet sooner.
- **False slowdowns on busy channels.** Assuming one link's slowdown for all links cost `shared_channels` a third of its video (0.67
  against 0.99 viewable) until it was limited to rates below those of 802.11. Single links can still be misjudged there. Their estimates
  have not been compared with the true rates, which is the first thing to do for `link_rates` and `link_rates_rain`.
- **Shared channels.** Other nodes' frames took 86% of the busiest radios' time. That shows in the wait, but not in the utilization.
- **Real radios** may deliver an aggregate at the Ethernet's rate. The estimate is then too fast, and only the window works. This has
  been tested with a token bucket only.
