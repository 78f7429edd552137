# Pictures in severe overload

Of 100 schedules of `tools/audit/simulate_overload.py`, 2 to 5 froze a picture for over 5 s.
[mesh-control.md](mesh-control.md) lists the first remedies, which failed. All figures here are from `simulate`.

The **hard schedules** are five failing seeds (280542, 280545, 280601, 280607, 280611) and the first seeds from 1000 that
throttle all relays to at most 0.23, 42 or 70 in all. Each is cut off 3 s after its throttle. Equivalent designs differ
by up to 0.3 s in the mean of 42 longest freezes, so smaller differences show nothing.

## Three causes

They come from a trace of every frame that nodes sent in the failing runs.

1. **Essential video was one FIFO.** A busy relay at about 1 Mbit/s had 450 to 700 kbit/s for substreams, and sent each
   packet 1.2 to 2.3 times. Acks, probes, statuses and feedback took about a third of its airtime. The 24 substreams need
   1,200 kbit/s, so packets there were 1 to 2 s old. Keyframe blocks are the largest, and failed most.
2. **The pacer ignored probes.** When every radio slows, links fall silent and most acks answer probes. The radios' FIFOs
   then held 200 to 350 ms on average, and up to 1.2 s, and took 3 to 4 s to drain. No priority applies there.
3. **The pacer fell by a third per round trip.** The campaign's failures slow relays to 0.5 Mbit/s. A relay that had never
   been saturated still assumed 50 Mbit/s, and 6 s later 8 to 25, since its own queue made a round trip last seconds.

## Refresh keyframes

The **picture age** is the time since the end of the newest video that the camera knows viewers can decode. Beyond 750 ms,
a substream keyframe bids 2 s plus half that age, and bids now order essential video too.

| on 42 hard schedules | mean freeze, s | over 4 s | over 5 s | live ratio |
| --- | --- | --- | --- | --- |
| Before | 4.72 | 20 | 15 | 0.798 |
| The bid alone | 3.66 | 14 | 1 | 0.808 |
| The keyframe as its own block alone | 4.17 | 17 | 7 | 0.770 |
| Both | 3.07 | 3 | 0 | 0.746 |
| Both, with no wait for the previous block's confirmation | 3.05 | 3 | 1 | 0.726 |
| That, and the rest of the GOP waits for the keyframe's confirmation | 3.04 | 1 | 0 | 0.678 |
| **A:** the bid, no wait, and its own block from an age of 1.4 s | 3.31 | 9 | 3 | 0.772 |
| A, with bids weighted eightfold | 3.04 | 3 | 0 | 0.768 |
| Eightfold, with the wait | 3.21 | 6 | 1 | 0.778 |
| That, and other essential packets expire after 1 s | 3.23 | 6 | 1 | 0.774 |
| That, and every keyframe bids | 3.10 | 1 | 0 | 0.775 |
| A, with refresh and control packets exempt from the in-flight limit | 3.49 | 11 | 1 | 0.761 |
| Exempt, and main video has an in-flight floor of 6 frames | 3.38 | 7 | 2 | 0.768 |
| Exempt, and abandoned frames count against main video | 3.41 | 9 | 3 | 0.767 |
| Exempt, and cameras shed after 0.6 s | 3.41 | 8 | 1 | 0.769 |
| A, and the pacer's rate may fall by 60% per round trip | 3.21 | 4 | 0 | 0.768 |
| A, and probes correct the pacer | 2.77 | 1 | 0 | 0.784 |

Refresh packets were seen waiting for the in-flight limit, so the exemption looked certain to help. It did not, and that
led to the radios' FIFOs.

| on 70 hard schedules | mean freeze, s | over 3 s | over 4 s | over 5 s | live ratio |
| --- | --- | --- | --- | --- | --- |
| Before | 4.64 | 61 | 31 | 22 | 0.789 |
| **B:** A, with the probes and eightfold bids | 2.71 | 21 | 3 | 0 | 0.771 |
| B with plain bids | 2.75 | 23 | 3 | 0 | 0.775 |
| B without blocks of their own | 3.06 | 34 | 7 | 0 | 0.811 |
| B with them from 750 ms | 2.57 | 18 | 1 | 0 | 0.730 |
| B, and a refresh keyframe is resent in congestion | 2.65 | 24 | 0 | 0 | 0.772 |
| That, and it is repaired, and probed after 300 ms | 2.51 | 17 | 0 | 0 | 0.763 |
| B, and a status as soon as a gateway is reachable again | 2.67 | 19 | 3 | 1 | 0.773 |
| B, and no overdue reports for congested substreams | 2.70 | 17 | 2 | 1 | 0.780 |
| **C:** B with plain bids, repair and the early probe | 2.54 | 16 | 3 | 0 | 0.762 |
| C with the delivery rate limit, below | 2.38 | 9 | 2 | 0 | 0.775 |
| Own block and no wait only from 2.4 s; no other essential packet bids | 2.56 | 22 | 3 | 0 | 0.811 |
| **Kept:** that, from 1.9 s | 2.56 | 10 | 2 | 0 | 0.799 |

## The cost in milder overload

C took `overload_recovery`'s `live_ratio_p1` from 0.983 to 0.963. A lone keyframe overtook the previous block in 224 of 380
cases, and an overtaken block is not shown. The kept design gives up some margin for that, by overtaking only from 1.9 s.

| the first 5.5 s of that throttle, and 1.5 s before | live ratio | longest freeze, ms |
| --- | --- | --- |
| Before | 0.979 | 1,667 |
| Own block from 1.4 s; no wait from 750 ms, from 1.4 s, never | 0.942, 0.939, 0.964 | 1,633, 1,800, 1,300 |
| Own block from 2.4 s, with the wait | 0.974 | 1,367 |
| Own block after 1.9 s without any confirmation, with the wait | 0.967 | 1,367 |
| That, and other essential packets do not carry their camera's bid | 0.975 | 1,167 |

| own seed, one run | before, from results.jsonl | kept |
| --- | --- | --- |
| `overload`: goodput, longest freeze | 0.731, 0 ms | 0.741, 533 ms |
| `overload_3x`: goodput | 0.402 | 0.401 |
| `overload_no_retry`: goodput | 0.625; 0.568 and 0.613 on other seeds | 0.605 |
| `overload_recovery`: viewable, `live_ratio_p1`, longest freeze | 0.854, 0.983, 1,067 ms | 0.851, **0.972**, 1,400 ms |
| `field_radio`: viewable | 0.982 | 0.982 |

## The delivery rate limit

A frame that was sent before an earlier one departed shows that the radio did not idle between them, so their departures
give its true rate. The pacer's rate is now at most twice that. The runs are the eight `slow_reroute` scenarios of
[fault-testing.md](fault-testing.md), each with eight values of `bitrate_spread` from 0.300 to 0.314.

| design | of 64 runs, with `slow_reroute` | mean freeze, s |
| --- | --- | --- |
| Before | 52 | 7.42 |
| C | 38 | 5.91 |
| C, with twice the rate over 200 ms; over 100 ms | 11; 11 | 3.44; 3.18 |
| C, with 1.3 times the rate over 100 ms | 11 | 3.40 |
| Kept, with twice the rate over 100 ms | 12 | 3.37 |

## Result, and what still misses

Each of these sets ran once, and had no part in the design.

| seeds | mean freeze, s | over 3 s | over 4 s | over 5 s | longest, s |
| --- | --- | --- | --- | --- | --- |
| 200 from 641200 | 1.9 | 11 | 2 | 0 | 4.9 |
| 100 from 752300, with a later change to the links | 1.8 | 9 | 0 | 0 | 3.7 |

The tail is close to the limit. In the long freezes that were traced, a gateway failed as the radios slowed, or restarted
and needed a handshake across the congested mesh.

Campaign scenario 17156 fails in all eight runs, and 5307 and 12310 in two each. Their cameras have no substream. In 17156
the busiest throttled relay is half duplex and sends about 110 kbit/s, most of it acks, statuses and feedback.
