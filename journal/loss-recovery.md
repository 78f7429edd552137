# Loss recovery: resend on evidence, and measure fades without bias

All figures are from `simulate`, one run of 10 s each unless seeds are named. Figures compare only within a row or sentence. Near
saturation, two runs differ by about 0.01 viewable and 50 ms at p99. The reduced maps have one gateway at their edge:

| map | relays; hops | load |
| --- | --- | --- |
| Field | 312; 5 to 13 | 110 cameras of 3 Mbit/s on `field_radio`'s radios, which is half the limit |
| Rain | 216; 3 to 8 | 135 cameras of 1.1 Mbit/s in `heavy_rain`'s weather. "Heavier" has 142, on a poorer map. |
| Valley | 312; 5 to 13 | 100 cameras of 1.5 Mbit/s |

## The problem

A temporary trace of every frame in the emulator gave each packet's path and each wait.

- **Field radios.** A resend took 100 to 170 ms. A radio that retries stalls for up to 22 ms on each aggregate that meets a fade, and its acks
  wait behind that: 15 ms on average, and 90 at p99. Senders took those waits for losses. Their rules resent sooner the older a packet was, and
  sent second copies where timeouts were long, so load raised the load. The gateway received 1.23 times the video.
- **Bids.** The slowest packets were those of unwatched cameras: p99 1,297 ms, against 714 for the highest bids. Bids of seconds are strict
  priorities, even in a queue that drains by itself.
- **Rain.** The gateway received 1.36 copies of a packet from distinct relays. Links that delivered 40% of their frames were estimated far
  higher, because each ack was one sample, and a whole fade has one ack.
- **Airtime estimates are right under contention.** In `link_rates_rain` and `shared_channels`, the median report is 1.10 times the true airtime,
  which is the radio's retries, and 1.0 below 26 Mbit/s. 80% lie within 1.00 to 1.22.
- **The retry weight was not.** On field radios its median was 0.5, since answers to probes counted as frames that had not waited. On a radio
  without retries, one loss during a slowdown set it to 1 for a minute, and the console showed 0.9 to 1.0 instead of 1.2 Mbit/s.

## What each change gained

| change | map | before | after |
| --- | --- | --- | --- |
| Bids count 5% until a queue stands | Field: viewable | 0.951 | 0.988 |
| | Rain: viewable; worst 1% | 0.870; 0.30 | 0.969; 0.78 |
| Timeouts of two deviations, no resends by age, and no second copies | Field: frame p50/p99, ms | 395/886 | 313/741 |
| One more timeout on half-duplex radios | The same | 313/741 | 253/614 |
| Watched video younger than 25 ms waits for one more timeout | Valley: airtime; p50/p99 | 1.215; 59/124 | 1.188; 62/126 |
| Retries are judged by the rise of the wait, only for data, and anew after a slowdown | Field: median retry weight | 0.5 | 0.86 |
| | A relay at 1.2 Mbit/s: lowest report of 30 and 60 seeds | 0.84 | 1.15 |
| Unsteady links get longer waits, shorter aggregates, denser probes and fewer bypasses | Heavier rain: viewable | 0.635 | 0.79 |
| Each batch is a sample of the reception rate, with slightly denser probes | The same | 0.79 | 0.988 |
| Without link retries, a link that was idle for 250 ms takes four frames until an ack | Fades of 1 s: seeds with undecoded blocks, of 8 such | 8 | 4 |
| Bunched frames on an incoming link no longer feign a slowdown, which erased the ambient delay | Bug 29 at 2 Mbit/s: viewable, 40 seeds | 0.53 | 0.69 |
| The window's excess is 8 frames instead of 11 | Overloaded slow radios: viewable, 16 runs | 0.687 | 0.705 |

The four frames were measured with an idle time of one timeout. The parts of the rain's gain, added in turn with fixed constants: denser probes,
longer waits on an idle route and fewer bypasses 0.63 to 0.74; aggregates of 0.7 ms 0.82; ten timeouts instead of six 0.96. With the true retry
weight, the field map's p99 was 11 to 18% lower on three seeds than with the old estimate.

**Shortage of CPU time.** The route's CPU delay no longer lengthens timeouts, which keep four deviations instead while CPU time is short. With two, 1
of 24 runs at 9 ms a frame froze for over 5 s, and with one, 9 of 30. Subtracting 16 ms from every wait in the socket froze 6 of 40, so a longer
wait soon counts in full: 0 of 36. Data asks for no copy of its ack while frames wait in the socket, which follows from
[one run in real time](cpu-shortage.md) without any, and was not measured by itself.

**Jitter.** Idle routes with long timeouts needed an early resend after all ([bug 390](bugs/bug-390-late-resends-in-jitter.md)).

**A link that drops long frames** now gets no video, so no queue forms, and viewers see `radio_loss` instead of `congestion`.

## Whole scenarios

One run each on 75de0f39, which also has the router's changes of the same day.

| scenario, seed | viewable; worst 1% | frame p50/p99, ms | note |
| --- | --- | --- | --- |
| `heavy_rain`, 4103 | 0.998; 0.93 | 311/703 | The worst 1% is live for 0.98, against 0.99. |
| `heavy_rain`, 4104 | 0.990; 0.90 | 367/833 | 44 blocks were overtaken. |
| `field_radio_loaded`, 4101, 12 s | 0.850; 0.46 | 723/1,400 | With only the first six changes and the earlier router: 0.897; 0.46 and 424/1,069. Cameras now send 1.21 times their video, against 1.04, which was not traced. |
| `link_rates_rain`, 4105 | 0.59; 0.19 | 530/1,608 | Before all changes: 0.63; 0.05. Its radios lose nearly nothing, and its routes have 9.5 hops. |
| `valley`, 4102, 10 s | 1; 1 | 73/159 | Airtime is 1.30, and was not measured on this seed before. |

## What failed

| attempt | result |
| --- | --- |
| Staying on one link until its acks are late, so that a retrying radio meets fewer fades | Field: 8% less airtime, but 618/1,271 ms against 411/986. One fade then takes a whole window. |
| Pacing by a backlog that includes reception and channel access | No change. Fades cause the radio's queue. |
| A smaller window, shorter aggregates, or batches up to 30 ms apart on field radios | No gain, or 80 ms more |
| Probing a link in rain before sending data on it | No gain |
| No data on a silent link to a relay | Heavier rain: 0.72 against 0.82 |
| Resending after one timeout on a congested route | Rain: 0.64 against 0.97 |
| Short waits in rain on links whose acks are seldom lost | 0.67 against 0.79 |
| Probes three timeouts apart once no packet waits | 15% fewer probes, but only 1% fewer polls |
| Aggregates of 3 ms in the valley | 1% fewer polls, for 5 ms and 2% more airtime |
| Draining the window only for a wait beyond the ambient delay | No gain in jitter, and a test of foreign traffic failed |
| A window's excess of 16 frames | Helped bug 29, but two tests of overload failed |
| Deleting `OverflowDetector` | A radio queue of 8 frames loses 10 to 15% of the packets, unmarked, so it stays. |

## Size

The second copies, the rule of slack and `ResendBudget` are gone. The link layer's files went from 3,067 to 3,109 lines, from 146 to 145
constants, and from 46 to 49 time fields. They still have 33 `bool` fields. So it is no smaller.

## What stands in the way

- **Field radios at half the limit.** In `field_radio_loaded`, the last hops send video for 24% of their time. Reception takes 35%, fades 11% and channel
  access 10%. Of a busy relay's 460 accesses a second, 210 are acks, 150 video and 37 feedback. One hop earlier, fades take as long as the video does.
  Only the radio could end an aggregate that has met a fade.
- **Polls.** The valley's relays poll as often as before: 5.8 times for each packet of video, over 8 hops. For each aggregate there are 1.43 acks,
  0.35 probes and 0.35 copies of acks. Without data's copies, polls fall by 7%, and p99 rises by 11%, which the target does not allow.
- **Delay per hop.** Of the 31 ms that a packet of the valley spends in nodes, 21 are for 1.4 resends, and 7 are mostly the simulator's step.
  A tenth of all first transmissions meet a fade, whatever the last ack showed.
- **Bugs 29 and 217** remain. In the first, the links' own delays take 620 ms of the mean packet's time.
