# Fewer wake-ups in the link layer

## The problem

Wake-ups are [two thirds of a relay's CPU time](runtime.md#fifth-round-the-tick-and-what-a-deployed-relay-does), and the valley
[fills a 32-core host](cpu-shortage.md#the-whole-valley-and-what-stands-in-the-way). The aim was half as many at the same latency.

Unless a row says otherwise, figures are from `simulate` on `bench/relay/fifth_valley.toml`, seed 1, one run of 6 s after 10 s of warm-up. Temporary
counters classified each relay poll by its input. Polls are in thousands per second, and latencies are the frame p50/p99 in ms. Two runs of one
design differ by about 1% of the polls, 1 ms of p50 and 5 ms of p99. Most of this map's cameras are watched.

| cause of a poll, before (seeds 1 and 2, 6 s of warm-up) | polls |
| --- | --- |
| A complete aggregate of video; a part of one; a status or feedback | 39; 7; 2 |
| An ack, and nothing to send; an ack, and packets to send | 22; 6 |
| A copy of an ack, to pass on or to read | 17 |
| A probe; the timer for a probe; for a resend | 7; 6; 3 |

An aggregate has 3.3 packets, and a third have one. Noise takes about 6% of the long frames outside fades, and each resend then travels alone until it
meets other traffic. An aggregate times out in 3% of the cases directly after an ack, in 12% after 10 ms without one, and in 22 to 25% after 60 ms.

## What each change gained

| change | compared with | polls | latency | airtime |
| --- | --- | --- | --- | --- |
| Before | | 107 | 74/145 | 1.213 |
| No ack copies with data | Before | 98 | 79/164 | 1.207 |
| A short **trailer** frame after each aggregate of up to two packets, so that its loss in noise is reported, and needs no probe | No copies | 95 | 79/160 | 1.207 |
| The router counts each link's **timeout rate**, which shows short fades and those of the reverse direction | No copies | 95 | 77/156 | 1.205 |
| Copies only on a link without an ack for 10 ms | All copies, with trailers and timeout rates: 99; 72/144; 1.210 | 90 | 76/157 | 1.203 |
| Watched packets of any age are resent at a conclusive timeout | Only from 25 ms: 88; 76/161; 1.198 | 89 | 73/157 | 1.217 |
| A probe that no packet waits for leaves with the next wake-up, within 50 ms | Its own timer, both with the held resend below: 93; 69/141 | 90 | 69/142 | same |
| Unwatched packets wait up to 12 ms for a busy relay's next aggregate (`PacketCoalescer`) | Without: 91; 72/151 | 86 | 72/149 | same |
| **Deferred acks** | The previous row | 79 | 72/152 | same |
| All, with trailers on short aggregates only | Before | 81 | 73/150 | 1.226 |

**Deferred acks.** An ack that reports no loss is needed only by its timeout. It has its own first byte, and a socket filter passes it to a second socket on
the same port, on which nothing waits. The node reads it when it next wakes, and that is its timeout at the latest. So this removes only the wake-ups for acks that
have other input between their arrival and the timeout, about 40%. It costs one system call per wake-up. The simulator and the emulator follow the same rule.

## What the other scenarios brought back

| case | what went wrong | rule |
| --- | --- | --- |
| 120 µs of CPU time per frame, as in `slow_cpu` | A trailer on every aggregate saved 3% more polls, but gave 147/329 ms against 127/260 | Only short aggregates have one, and none while frames wait for the CPU: 125/261 |
| `heavy_rain`, 8 s | Untried links seemed far better than those that time out: p99 833 ms against 742 | The timeout rate counts by the link's steadiness |
| A slow relay beside a longer branch | With a sixth as many draws, the router did not find the branch in 10 s | No coalescing beside a queue |

## Whole scenarios

Before is c9c022c0. After is 1eee4245's link layer, and includes e3de16ee's changes to cameras and sole links. Runs are shortened, except the chain's.

| scenario, seeds | before | after |
| --- | --- | --- |
| `valley`, 5171, 7 s: polls; latency; airtime | 552; 74/158; 1.307 | 415; 73/160; 1.306 |
| `slow_cpu`, 27, its first 17 s: latency; live for the worst 1% | 95/281; 1 | 95/269; 1 |
| `heavy_rain`, 811 and 812: viewable; latency | 0.999; 283/750 | 0.999; 300/757 |
| `weather`'s rain on a fifth of the valley, 811 and 812 | 132/254 | 139/270 |
| Field radios with one gateway, 811 and 812 | 82/288 | 78/277 |
| `link_rates`, 71: viewable; worst 1% | 0.883; 0.38 | 0.877; 0.25 |
| `chain_86_percent`, 6, 61 and 62: p99 | 284 | 302. It is 283 before e3de16ee, and 298 to 303 without trailers or deferred acks. |

Campaign seeds 734100 to 734139 pass.

In `up`, on a quiet 32-core host, one run of the valley each (seed 9277, 12 s) measured the first commit, 3bc71d59, which has neither deferred acks nor coalescing.
Relays took 17.2 cores instead of 18.4, and a frame 123/256 ms instead of 140/303. Wake-ups fell by only 4%, since a full host already merges them.

A fifth of the valley ran in `up` on a busy host, with and without both deferred acks and coalescing, in a build with a trailer on every aggregate.
They save a tenth of the wake-ups. A gain in CPU time does not show through this noise.

| runs | with | without |
| --- | --- | --- |
| Two alternating pairs: wake-ups in thousands per second; relay cores | 62, 66; 3.9, 3.6 | 68, 74; 3.8, 4.3 |
| Their latencies | 109/248, 98/205 | 104/216, 89/183 |
| Three alternating pairs on 5 shared cores: viewable | 0.985, 1, 0.995 | 0.990, 0.984, 0.942 |
| Three pairs at once on an overloaded host, of which one differed only in the acks: viewable | 0.31, 0.20, 0.49 | 0.67, 0.47, 0.74 |

The last row was not traced.

## What failed

| attempt | polls | latency | airtime |
| --- | --- | --- | --- |
| A relay holds an aggregate until its lost packets have been resent | 100 to 95 | 77/164 to 89/184 | same |
| Aggregates of 4 ms, and no spreading of bursts | 100 to 91 | 77/164 to 87/185 | same |
| Data in place of every probe: a resend at the first timeout, and a link that is tried again after 40 ms | 88 to 92 | 76/161 to 67/155 | 1.20 to 1.64 |
| The same, if the next relay could discard 80% of the duplicates at no cost | 81 | 67/158 | 1.31 |
| No more probes once the packets have been resent | 98 to 93 | 79/164 to 83/173 | 1.21 to 1.24 |
| A resend at the first timeout, which its receiver holds until the first receiver's ack passes through it | 90 | 69/142 | 1.26 |
| All nodes prefer the same relays, weakly; strongly | 88 to 80; 72 | 76/161 to 82/174; 94/193 | 1.22; 1.29 |
| Idle probes two or four times as far apart | same | same | +1% |

The held resend was built in full. It discarded only half of the duplicates, probably because the fade that takes an ack often takes the probe too. Resending
at once on links that seldom lose acks reaches the same latency and airtime without it.

Two gains were measured and not landed. A sharper draw, with squared weights and a bonus that decays with the last ack's age, gave 74 against 79, with the
same latency and 1% less airtime. It needs tuning on loaded meshes. Skipping the probe for watched packets older than 50 ms took the p99 from 161 to
150 ms, but [such a rule raised the load on field radios](loss-recovery.md).

## What stands in the way

The aim is missed: polls fell by a quarter. About 40,000 a second bring data, and every way of merging them cost about as much latency as it saved polls,
in percent. Most of the others are one for each aggregate, at its ack or its timeout. Only a radio that reports its own losses would remove those.

An idle relay still wakes for each neighbor's beacon. Routine beacons could use the second socket too, which was not tried.

The link layer is no smaller. It gained 15 constants and 3 flags.

## Against 0.8.0 on a host with nothing else

`up scenarios/valley.toml --seed 9413 --duration-s 12 --set warmup_s=8 --set drain_s=2`, alternating, with `taskset` for 20 cores. The first pair's runs on 32 cores had steal time.

| | 0.8.0 | 1eee424 |
| --- | --- | --- |
| Frame p50, ms | 246, 158, 170 | 213, 116, 116 |
| Frame p99, ms | 651, 410, 466 | 536, 251, 248 |
| Relay cores | 16.2, 16.5, 16.6 | 16.9, 17.3, 17.3 |
| Relays' wake-ups, millions | 3.1, 3.8, 3.6 | 2.6, 3.6, 3.6 |
| On 20 cores: viewable | 0.83, 0.91, 0.98 | **0.80, 0.72, 0.77** |
| Blocks shed there | 248, 307, 0 | 650, 2,314, 2,040 |

In another benchmark, on seed 9277, 3bc71d5 had 123; 256 ms and 17.2 cores. So deferred acks gain at most a few milliseconds and no CPU time: a full host turns saved wake-ups into smaller batches.
On 20 cores, the loss is shedding: the allocation takes the wait for a CPU for a shortage of airtime, where 0.8.0 lets the delay grow.

## What stands in the way of 14 cores

`perf record -g` sampled the relays of a sixteenth of the valley in `up`, for one run on 4 cores of a busy host. The guest has no hardware counters.

| part | share of the relays' CPU time |
| --- | --- |
| Kernel: sending, which on loopback includes the delivery | 22.5% |
| Kernel: sleeping, waking and interrupts | 18.8% |
| Kernel: receiving | 8.9% |
| The first instructions after a system call; clocks | 4.4%; 2.8% |
| The loop and the transport | 4.7% |
| The test bed's emulator | 7.3% |
| Link layer; forwarder and scheduler | 7.5%; 4.0% |
| Router; libm | 3.9%; 1.4% |
| Codec; hashes; copies; `malloc`; other | 3.2%; 2.2%; 3.5%; 2.7%; 2.0% |

Only `memmove` and the return from `clock_nanosleep` exceed 2.3% as single functions. 14 cores need 19% less, which is all of the link layer, forwarder, router and codec together.
**So only fewer datagrams and wake-ups can reach it.** Per forwarded frame, that run had 0.48 wake-ups, 0.26 acks, 0.09 probes, 0.04 ack copies and 0.25 resends.
Under `strace`, which enlarges the batches, ten relays made 2.2 sends, 2.7 successful reads and 3.0 empty reads per sleep. At least two reads are empty, one on each socket.

Callgrind counted the instructions of relays' polls and of all nodes' receptions, in 5 s of that map in `simulate`: 3,812 million without the emulator. Both changes leave its counters and latencies identical.

| change | instructions saved |
| --- | --- |
| The router skips logarithms and exponentials whose result is unused | 15 million: 0.4% |
| An ack's bitmap is read by its set bits | 12 million: 0.3% |

Together that is about 0.2% of a relay's time (estimate). All of repricing is 6% of the instructions, and all draws 6%, so no scan of neighbors or prices is worth more.
Not built: a free list of packets [gained 1 to 2% before](runtime.md), and skipping the second socket on a relay that awaits no ack would gain under 1% (estimate).

The comparison with 0.8.0 includes new work of the test bed: the emulator now parses each frame to attribute its airtime, which adds 9% to those instructions.

### Three trade-offs on a full host

The valley ran in `up` on 32 cores with nothing else, on seeds 9479, 9460 and 9478. This host was slower than the earlier one, and every run was fully viewable.
The variants ran in the table's order each time, so an effect of the order is not ruled out.

| variant | relay cores | frame p50, ms | p99, ms |
| --- | --- | --- | --- |
| e2e4f325 | 18.2, 18.2, 18.1 | 183, 161, 144 | 451, 377, 428 |
| No ack copies with data | 18.6, 17.7, 17.4 | 203, 148, 121 | 470, 340, 289 |
| The throttle starts at 0.4 ms of lateness, not 1 | 18.0, 17.5, 17.3 | 165, 159, 142 | 349, 356, 320 |
| A long tick of 3 ms, not 2 | 16.8, 17.4, 17.6 | 160, 155, 157 | 326, 366, 352 |
| In a separate benchmark: 1aecc349 | 17.7, 18.4, 18.2 | 179, 158, 163 | 511, 332, 359 |
| Alternating with it: 0.8.0, with some steal time | 16.8, 16.6, 17.3 | 256, 266, 218 | 741, 662, 606 |

No variant takes less CPU time than 0.8.0, and none nears 14 cores or the latency targets.
None was kept. The long tick also applies to hosts that are not full, where [3 ms adds 12 to 15 ms](runtime.md#relay-cpu-and-power) at the median. `tick_ms = 3` selects it.
