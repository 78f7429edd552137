# The process runtime: what a relay's CPU time follows

## Problem

The valley's 2,000 relay processes should fit in 12 cores, and 8 if possible, at 1 MiB each. They receive about 750,000
frames a second, in an estimated 430,000 packets: small batches of data, one ack for each, and probes. GSO and GRO cannot
amortize much over so few frames, so the cost is in wake-ups.

## Method

`ridgeline up scenarios/valley.toml --duration-s 4 --set warmup_s=4 --set radio.rate_mbit_s=150`, on a KVM guest with
32 vCPUs (AMD EPYC). The relays were the real ones. The camera and the gateway's receiver did not exist yet, so a
throwaway camera fed 600 Mbit/s of uncoded packets into the mesh, unpaced, hence the higher radio rate. Other builds
shared the machine: identical runs differ by about 1 core, and smaller differences below mean nothing. Each figure is
one run. Five early runs on a saturated machine, and with a congested mesh, are left out.

## Options

| change | relay cores | wake-ups/s | mean route delay |
| --- | --- | --- | --- |
| Wake for every packet and every deadline, no grid (static link; saturated the machine) | 17.8 | 537,000 | 358 ms |
| 2 ms grid, poll every tick until two ticks are empty; dynamic link | 19.2 | 391,000 | 484 ms (saturated) |
| The same, static link | 15.9, 14.4 | 447,000 | 78, 72 ms |
| Use the emulator's lookahead, and skip `poll()` when nothing is due | 13.4, 11.6, 12.1, 12.8, 13.5, 12.2 | 307,000 | 65 ms |
| The same, dynamic link, alternated with the last two above | 16.4, 15.4 | 312,000 | 66 ms |

On top of the fourth row, which is the design that was kept, each by itself:

| change | relay cores | wake-ups/s | mean route delay | kept |
| --- | --- | --- | --- | --- |
| 1 ms grid | 13.2 | 427,000 | 54 ms | no |
| 4 ms grid | 10.7 | 276,000 | 70 ms | no: acks would wait too long |
| Wait on the socket after 0 or 3 empty reads instead of 1 | 13.7, 13.7 | 313,000, 325,000 | 66 ms | no |
| Normal scheduling instead of `SCHED_BATCH`, which the other runs of this design had | 12.5, 12.6 | 306,000 | 66 ms | yes: simpler |
| Pin each relay to a CPU | 13.0 | 309,000 | 67 ms | no |
| 1 ms of timer slack | 13.3 | 291,000 | 70 ms | no |
| No malloc fast bins | 12.7 | 306,000 | 69 ms | no |
| A huge page for the code | not measured: `MADV_COLLAPSE` failed | | | no |

With a throwaway camera that sent whole 200 ms blocks, and with viewers and the archive at work, the kept design took
11.0 cores and 0.42 MiB a relay, with no kernel drop and no frame more than 20 ms late. Cameras took 1.6 cores and
5.5 MiB each, the gateways 1.6 and the archive nodes 0.6. `up` sizes its host check from these figures.

## Why

**A wake-up costs about 40 µs, and most of it is cold memory.** The surprise in the profile was that trivial functions
led it: `clock_nanosleep`, `clock_gettime` and the loop itself had 3 to 4% each, as much as any protocol function but
SipHash (5%). They are the first code on their page to run after a context switch. The likely cause is that with 2,000
address spaces the TLB is always cold, and a miss in a guest walks two sets of page tables; the guest has no hardware
counters to confirm it. The whole UDP path was a smaller share than expected, so connected sockets and io_uring were
not tried. Linking statically touches fewer pages, and gained a fifth, as well as 0.23 MiB a relay. Its price is that a
fix to libsodium or libc needs a rebuild.

**The grid is aligned across the host**, so one timer interrupt serves every relay on a CPU. A busy relay sleeps on the
timer alone, so its neighbors' sends wake nobody.

**The emulator sends early.** A frame goes out at once with its arrival time, at least `hop_delay` ahead, and the
receiver holds it. So a relay that has just read its socket knows every frame that is due before the tick after
`hop_delay`, and can sleep until then without being any later. That removed a third of the wake-ups. A real radio has
no lookahead, and the same loop then reads on each tick while frames keep coming.

## Second round: what is left is the protocol's packets

The first round's machine was too noisy for small gains. This one used `bench/relay/quarter_valley.toml` on 8-core guests
that ran nothing else, each variant once on each of three to six hosts, in rotating order. A host's own stalls still
spoiled about one run in five. The relays took 3.4 to 4.3 cores for 110,000 wake-ups and 120,000 packets a second: 58,000
data batches of 3 frames on average, as many acks, and 19,000 probes. `sendmmsg` had 23% of the time, sleeping and waking
20%, `recvmmsg` 9%, SipHash 5%, and allocation 5%. A wake-up makes three system calls.

| change, by itself | relay CPU | kept |
| --- | --- | --- |
| The code in one huge page (`MADV_COLLAPSE` works once the text is aligned to 2 MiB) | -4% | no: it helps only a host with thousands of relays |
| A size-class free list in place of `malloc` | -2%, and +0.05 MiB | no |
| Pin each relay to a CPU; with `SCHED_BATCH`; `SCHED_BATCH` alone | +2%; 0; 0 | no |
| Poll for two more ticks before waiting on the socket | -3%, but cameras +6% | no |
| One datagram per neighbor and wake-up, in place of GSO | 5% fewer packets, +0.13 MiB; CPU within the noise | yes, for runs across hosts |
| 3 ms grid | -7%, p50 +12 ms, airtime +2% | as `tick_ms` |
| 4 ms grid for input, 2 ms for timers | -11%, p50 +11 ms, airtime +2% | no: on the same curve |
| 4 ms grid | -17% in one series and -12% in another, p50 +20 ms, airtime +3% | as `tick_ms`; as the default it would miss the latency and airtime targets |
| No second wake-up after a lone frame | one wake-up per beacon instead of two on a real radio, by a unit test; no change under the emulator | yes |

The guess that TLB misses in code dominate was wrong: the huge page bounds them at 4%. io_uring was not tried, because
entering and leaving system calls is under 2% of the profile; the time is inside them. No runtime change reaches 12 cores
at the same latency. That needs about a quarter fewer packets: larger batches, or fewer acks and probes.

## Third round: cold memory and placement

**The limit.** The valley's relays wake 360,000 times a second and handle 220,000 acks and as many batches or probes. The
kernel's part of that is half of 14 cores, so 8 cores would leave almost nothing for the protocol and the emulator. At the
same packet count, about 10 is the realistic floor. 12 cores is 33 µs per wake-up.

**Method.** Four quarter valleys ran at once on an idle 32-core guest, each on 8 cores, three runs per variant in rotating
order. Identical runs differ by up to 10%. Small gains were measured on a busy host instead, by giving each relay of one run
one of the variants and rotating the assignment, which cancels the host's noise to about 2% ("mixed" below).

| change, by itself | relay CPU | kept |
| --- | --- | --- |
| `recvmsg` into one buffer, not `recvmmsg` into eight | -1% mixed | yes |
| `sendto` at once, without the queue's copy | -2% mixed | yes |
| Both, and frames that are due skip the hold buffer | -3% idle, -6% mixed; PSS -23% | yes |
| List the working set before sleeping, and prefetch it on waking | -1% and -4% idle, -4% and -7% mixed | yes |
| Pin each sector around the gateway to a CPU; to a pair of CPUs | -10%; -5% | yes, the first |
| Pin relays by index; `SCHED_BATCH` | -4%; -3% idle, +1% mixed | no |
| A free list of packets, prefetched | -1%, PSS +7% | no |
| The code in a huge page; link-time optimization; no heap trimming | within the noise | no |

The earlier rounds found no gain in pinning. The gain here comes with neighbors sharing a CPU, presumably because a packet
stays in one cache and waking its receiver needs no interrupt. SipHash is 4% of the profile and route lookups 2%, so another
MAC and connected sockets were not tried.

In 8 s runs of the full valley, the old code took 16.4 and 16.5 cores, the new code without pinning 14.2 and 15.4, and with
sectors on 75% of the CPUs 11.4 and 12.2; on 85%, 13.5; on all, 12.5. The new code includes a shorter wait for silent links,
with 8% fewer acks. Runs that the host's other tenants disturbed are left out, as is one on all CPUs that overloaded (0.94
viewable) without such evidence. Fixed sectors would saturate a CPU when load moves, so a node whose frames are late
leaves its CPU for a while; 95% were pinned at a time. That did not suffice for the region across 8-core hosts, which fell
from 0.98 to 0.93 viewable, so runs on several hosts do not pin.

Full 60 s runs, alternating with `a2a2ce7`, on a host that starved the first three of six. Seed 90437: 14.4 cores, p99 398 ms
and 0.75 MiB before; 11.9 cores, 402 ms and 0.59 MiB after. Seed 52711, after: 13.0 cores and 457 ms.

**No wake-up policy beat the grid.** These deliver a neighbor's frames of up to 2 ms together, so that batches stay whole.
All have the cheaper wake-ups, with which the 2 ms grid takes about 3.5 cores at a p99 of 386 ms.

| policy | cores, quarter valley | p99 ms |
| --- | --- | --- |
| 2 ms grid | 3.51 | 403 |
| 1 ms grid | 4.08 | 385 |
| 1 ms grid, at least 3 ms between wake-ups; 4 ms | 3.60; 3.36 | 394; 408 |
| 1 ms grid, 5 ms of sleep after sending data | 3.43 | 409 |
| 0.25 ms grid, at least 3 ms between wake-ups | 4.23 | 395 |
| The 3 ms policy with camera bursts of 8 to 12 symbols | 3.48 | 401 |
| The 3 ms policy with 15 ms between probes; with 4 ms of ack margin | 3.69; 3.71 | 397; 400 |

Each 1% of CPU time costs about 2 ms, whichever way it is saved.

**Why `up` is slower than `simulate`.** A frame arrives just over 2 ms after its sender's tick, so it waits for the second
tick: 4 ms per hop and 8 ms per retry, against 3 and 6. On the quarter valley that is 21 ms of p99, of which a 1 ms grid
removes 19. In the full valley, the longest 1% of blocks also last 233 to 300 ms instead of 200, and p99 rises with them from
380 to 457 ms. The likely cause is that retries raise the price near a gateway past the one at which cameras lengthen blocks.
Raising that price confirmed it. The full valley for 30 s, in alternating runs on an idle host, on seeds 1, 52711 and 90437:

| code | relay cores | p99, ms | airtime over the floor | MiB per relay |
| --- | --- | --- | --- | --- |
| 0.2.0 | 14.9, 14.2, 14.6 | 397, 428, 396 | 1.28 | 0.75 |
| This round, with blocks lengthening from a price of 4 | 12.3, 11.5, 10.9 | 384, 473, 396 | 1.25 | 0.59 |
| From 5.5 | 11.3, 12.8, 11.3 | 351, 375, 349 | 1.26 | 0.60 |

The cost is in sudden failures. In the first 24 s of `relay_failures` on a hard seed (32), 32 blocks were overtaken with 4,
20 to 33 with 5, and 48 to 61 with 5.5. With 5.25, `weather` missed its targets on one fresh seed of three (60130: 0.9981,
from one pile-up in the rain), and met them there with 4.6 and with 4. Delivery comes first, so the default is 4.6. A second
threshold on a smoothed price cannot separate the cases: a far camera's price in the valley is steady, being a sum over its hops.

The hosts matter as much. On a day when the development host was slow, 0.2.0 collapsed there (0.74 viewable), and this code took
17 cores for relays and delivered 0.99995 to 1.0.

The [lateness warning](block-length.md) later replaced that threshold.

## Fourth round: the wake-up that only holds a frame

On a slow host (57 to 70 µs per wake-up, against 33) the valley collapses with or without pinning. A quarter valley there
wakes 96,000 times a second: 39,000 for data, 19,000 for acks, 8,000 for probes, 9,000 for timers, and 19,000 only because a
datagram has reached the socket before its frame's arrival time. The guess was that this last kind could be made cheap.
Measured by giving half of the relays each variant, and then swapping the halves:

| change, by itself | relay CPU |
| --- | --- |
| No prefetch on such a wake-up | +1% |
| Sleep on to the next input tick without reading the socket; the same, and then keep polling | -1.5%; -0.6% |
| No prefetch at all, as a control | +5% |

So the cost is the context switch itself, and none was kept. Removing the wake-up would take a timer that the sender can
arm in the receiver, which no real radio has. A second socket for acks that show no loss would remove about a tenth of the
wake-ups, the cheapest ones, and was not built.

## Fifth round: the tick, and what a deployed relay does

**The limit.** The valley forwards about 930,000 frames a second. At 5 µs for a warm UDP forwarder, that is 4.6 cores. A fit of two loads
gives 5.5 µs per frame here, and 33 µs per wake-up, of which the valley has 340,000 a second. So frames are near their limit, and
wake-ups are two thirds of the time. Eight cores need about 90,000 wake-ups a second: one for each camera frame and hop, and none for acks or losses.

| a relay's wake-ups, in an eighth of the valley | share |
| --- | --- |
| Frames arrived, and it sent something | 58% |
| Frames arrived, and it sent nothing: mostly acks | 16% |
| The emulator's datagram came before its frame's arrival time | 19% |
| A deadline alone | 5% |
| Nothing | 2% |

A busy relay executes 30,000 instructions per wake-up, and no function has over 8% of them. The time is not in those either:

| change, by itself | relay CPU | method |
| --- | --- | --- |
| Link-time optimization | 0 | Mixed, with one program file per variant |
| With profile-guided optimization | -5% | The same. Not kept: it needs a training run in every build |
| The whole heap already in the cache | -8 of 39 µs | Drawn per wake-up. This bounds what prefetching and a compact layout can gain |
| The code's page tables already in the cache | 0 | The same |
| A scheduler slice of 0.1 ms; a random phase of the tick per node | +9%; +11%, and slower | One run each at 85% load |
| No ack copies with data | 6% fewer wake-ups, p50 +10 ms | One run |

A first mixed comparison was biased, because two variants shared a program file and hence its cache lines.

**The tick follows the host.** A 1 ms tick cut the p50 from 95 to 79 ms at half load, for a fifth more CPU time. On a full 32-core host it
raised the p50 from 171 to 385 ms, and finer grids were worse (before [the fix](cpu-shortage.md#a-late-wake-up-is-no-shortage) of the CPU delay). So a node takes 1 ms while its mean lateness is under 0.5 ms, as on a
relay with a processor of its own, and otherwise 2 ms. At a quarter load that gave 87 ms against 100, and at 85% load no difference.

**Polling follows the traffic.** The loop used to sleep for a tick after any input, which on a real radio mostly finds nothing. It now does so
only while most input follows within that time. The emulator hides this, so a thread sent Poisson arrivals of four frames, each followed by an
ack, to the loop over loopback for 3 s:

| aggregates per second | wake-ups per second, before; after | mean wait of a frame in ms, before; after |
| --- | --- | --- |
| 30, each as one packet | 98; 56 | 0.05; 0.03 |
| 130 | 418; 307 | 0.37; 0.04 |
| 450 | 555; **1,090** | 0.91; 0.26 |
| 30, with frames 0.17 ms apart | 135; **148** | 0.47; 0.20 |
| 130 | 436; **592** | 0.77; 0.35 |
| 450 | 534; **1,039** | 1.01; 0.49 |

The increases are the 1 ms tick's. `tick_ms = 2` avoids them.

**An RTSP frame wakes the camera.** The source used to be read every 10 ms, which no synthetic camera shows. Over one lossless hop, a frame's
p50 fell from 10 and 11 ms to 5, and its p99 from 18 and 21 ms to 9 and 8, in two alternating runs each.

## Across real machines

`up` had run several hosts only on loopback. On real ones, the valley without any fault collapsed. In the order found:

| problem | evidence | fix and its effect |
| --- | --- | --- |
| The read-back chased live footage | not finished after 170 s | Cameras stop after the drain. It takes about 20 s. |
| TLS ran on the gateway's protocol thread | with TCP's system calls, a quarter of that thread's profile | A `wired` thread, which takes 0.3 to 0.4 cores. Delivery did not recover: this was not yet the limit. |
| Hosts held rows of relays, and video crossed rows at most hops | 60% of the gateways' frames over 20 ms late; 0.27 on time | Sectors around each gateway: 0.86 on time, 0 to 11% late, and relays 18 cores instead of 21. |
| GSO does not survive a tunnel, so each frame was a packet | 4 to 9% of the gateways' frames late | One datagram per neighbor, made together with one radio read per millisecond and mimalloc in gateways: 0.1% late. |
| Some pairs of hosts carry under 300 Mbit/s | `slow_connection`, with no host overloaded | Viewers beside their gateway, or spread in parts of 50 cameras. The power-loss run went from 0.56 to 0.994 on time, on other hosts. |
| `saved` preceded `durable` by 73 µs | one block in 160,000; clocks known to 1 ms | The checker allows the measured clock error, which is 0 on one host. |
| Under load, all of the last 30 clock samples were slow | uncertainty of 31 ms | Keep the best sample and age it by 50 ppm: 2 ms. |
| Killing 400 cameras one by one | their host counted as lost for 4 s | Signal all, then wait. |

Two wrong guesses cost time. `top -H` shows the whole process on its first thread's line, so the gateway looked saturated
when it was not. And the missing video was blamed on the mesh's reaction to a longer round trip, until the counters showed
every block decoded and a quarter of them skipped on the link between the gateways.

## The region across machines

At full rate `region` failed promise 5, with a third of the video missing at the recording viewers. The guess was that the
tunnel cannot bring 3 Gbit/s to one host. Bare TCP confirmed it, and showed two more things:

- Nine senders get 2.8 to 4.6 Gbit/s into one host. The tunnel's cost is largely per packet: 1.6 Gbit/s takes 51 to 61% of
  its thread in 16 KiB writes, and 35 to 42% in 40 KiB writes. OpenSSL made every write 16 KiB.
- The hosts fall into two groups. One stream gets 800 to 2,000 Mbit/s inside a group and 300 to 550 between them, although
  the round trips differ by only 0.6 ms. Two gateways exchange up to 430. A few hosts get under 200 to anyone.

Every run follows, in order; an empty first cell means that only the hosts or their roles changed. Cells are
viewable, its worst 1%, and p99 in ms; `*` marks a violation of promise 5. A host's speed changes within minutes, so single
runs show only large gains.

| change | standard recording viewers | spread over the gateways |
| --- | --- | --- |
| Start, with the gateways on the fastest hosts | 0.817, 0.20, 1,328 `*` | 0.975, 0.63, 1,001 (15 s) |
| `TCP_CORK` around a message's TLS records; other hosts | 0.776, 0.20, 1,325 `*` (15 s) | 0.992, 0.79, 638 (15 s) |
| Sectors of equal video load, not node count | | 0.9993, 0.97, 423 |
| Nodes at nice 5, below the tunnel; other hosts | 0.928, 0.50, 1,196 (12 s) | 0.9999, 1.0, 415 |
| Cameras no longer lengthen blocks after a late one | 0.841, 0.34, 1,249 `*` | 0.988, 0.73, 565 |
| | 0.983, 0.80, 1,075 | |
| Seven slow hosts dropped; gateways in one group | 0.976, 0.85, 1,139 | 0.997, 0.91, 439 |
| | 0.858, 0.47, 1,259 `*` | **0.9998, 1.0, 348** |
| The same hosts again | | 0.9993, 0.97, 362 |
| Relays pinned to cores, and a 1 ms grid; other hosts | | 0.930, 0.55, 1,038 `*` |
| Pinned, 2 ms grid | | 0.922, 0.51, 988 `*` |
| Not pinned, 1 ms grid | | 0.994, 0.84, 403 |
| | | 0.984, 0.77, 523 |

- **The cork** by itself, in two alternating pairs of valley runs: a gateway's host sent 11,000 to 15,000 packets a second
  instead of 14,000 to 22,000, and received 9,000 instead of 12,000 to 14,000. Viewers took 1.8 to 1.9 cores instead of 2.1
  to 2.2. Latency stayed within the noise (p99 465 and 563 ms, against 447 and 596).
- **Sectors by load** lowered the busiest relay host from 4.8 to 4.0 cores, which is within the hosts' variation.
- **Longer blocks** outlived their cause. After a disturbance of 3 s, one gateway's cameras kept blocks of up to 400 ms for the
  whole run, and their p99 was 507 ms. Without that rule the mesh's p99 fell from about 400 to 345 ms.
- **Pinning** overloaded 6 and 10 relay hosts, against 1 and 0 without it. It now applies only to a run on one host.
- **Spreading is an option, not the default**, because it no longer shows that one gateway can serve every camera. Placing
  each part on its cameras' own gateway would load the network least, and was rejected: no recorded block would cross
  between gateways. Chaining the archive's three copies would halve a gateway's output, but not the input that is the limit.

The valley's gateway failure collapsed twice with relays on seven hosts (0.82 and 0.44 viewable over the run). The first
guess was the survivor's tunnel, but it carried under 0.5 Gbit/s each way at the time of the second. One relay host was
overloaded in both, probably by the other gateway's video. With 16 relay hosts, and faster shedding and gateway moves, the
same failures gave 0.984 and overloaded no host. In the second run all viewers also sat beside one gateway, and the single
link from the other lost almost half of their video before any fault.

## Other decisions

- **Wired authentication is one mechanism.** TLS 1.3 with the wired key as PSK needs no certificates. On loopback the
  data leaves TLS after the handshake, so bodies go from the decoder's buffer to the kernel without a copy. This works
  because OpenSSL is driven directly on the socket and never reads ahead; Asio's TLS stream does.
  `wired.always_encrypt` keeps TLS on.
- **Each run takes a random loopback address** instead of passing bound sockets to its nodes. Nodes then bind as they do
  in the field, a killed node's socket does not collect frames, and one host is just the simplest case of several.
- **Busy time in `/proc/stat` was wrong**: it showed 9 cores while the processes' own clocks showed 19, because the
  kernel samples it on a tick that beats against the relays' grid. `busy_cores` now comes from idle time.
- **Hosts follow host 0's clock** by round trips instead of trusting their wall clocks. An error of tens of
  milliseconds would have shifted frames' arrival times, and put `saved` before `durable`.

## Measurements of 0.4.0 in `up`

The hosts were KVM guests with 2 to 8 AMD EPYC cores, on a shared farm whose processors vary by up to a factor of 2. Their
network is a tunnel that uses their cores, with a 2 ms round trip and an MTU of 60,000. One TCP connection between two idle
hosts carried 60 to 2,900 Mbit/s, depending on the pair, and one host 2.4 to 8.4 Gbit/s in both directions together. A
full-rate run needs more than some of them give.

### Machine failures

Each row is one run of `valley`. A power loss kills a host's processes without closing their connections; in the first two
rows it also discards their unsynced writes. The same command then restarts on the same disk.

| run | hosts | `check` | viewable | longest gap | saved |
| --- | --- | --- | --- | --- | --- |
| 500 kbit/s per camera, 60 s. In turn: an archive node loses power; another is partitioned; a gateway loses power; the other is cut off from its peer and two archive nodes, then from everything; all three archive nodes lose power at once. | 18 | passes; 159,865 blocks read back | 0.977 | 0.8 s | 1 |
| Control: a quarter of the valley, with `fsync` disabled on the archive nodes, which lose power at once. | 6 | fails: 6,774 `saved_lost` | 1 | 0 | 1 |
| Full rate, 60 s. One of 16 hosts of relays and cameras, then a gateway's, then an archive node's is down for 9 s each. | 24 | passes | 0.984 | 0.6 s | 0.99991 |
| Full rate, no fault; p99 latency 466 ms. | 12 | passes | 0.9999 | 0.2 s | 1 |
| MTU 1,500: `archive_faults` with 10 cameras, 60 s. | 4 | passes | 1 | 0 | 1 |

| third run: blocks captured from the failure until 3 s after the restart | p50, ms | p99, ms | p99.9, ms |
| --- | --- | --- | --- |
| A host of relays and cameras | 299 | 609 | 715 |
| A gateway's host | 321 | 995 | 1,161 |
| An archive node's host | 286 | 377 | 438 |
| All other blocks | 288 | 422 | 609 |

The first and third runs failed promise 5 on other hosts: the first with the viewers on one to three of them, and the third
with only seven for relays. So did `gateway_failure` at full rate, with 0.84 viewable, and `weather`, with 0.92. No run but
the control lost a saved block.

Two more runs covered compaction and direct writes, with 7 power losses of one archive node, 3 of all three, 2 of a gateway
and 5 partitions. All 395,336 saved blocks read back. These power losses keep direct writes, so they cannot show a missing
sync of those.

### Relay CPU and power

A relay costs about 33 µs per wake-up, half of it
in the kernel.

On a single host with at least 32 processes per core, the relays and cameras of each sector around a gateway share one
CPU, and a quarter of the CPUs are left to the other processes. A node whose frames are over 7 ms late may use any CPU for
1 to 60 s. `taskset` limits the CPUs that a run uses.

`protocol.tick_ms` trades CPU time for latency. `./run up bench/relay/quarter_valley.toml --set protocol.tick_ms=N` runs 500
relays at the valley's load per relay. These are medians of three runs of 8 s, on 8 cores of a 32-core AMD EPYC guest and
without CPU affinity, relative to the default:

| `protocol.tick_ms` | relay CPU time | wake-ups | p50 and p99 latency | airtime |
| --- | --- | --- | --- | --- |
| 1 | +21% | +35% | -17 ms, -19 ms | -2% |
| 3 | -5% | -14% | +15 ms, +10 ms | +3% |
| 4 | -13% | -22% | +22 ms, +26 ms | +4% |

An idle relay sends 0.2 beacons a second, about 14 bytes of airtime, and wakes 8 times a second for its neighbors'
beacons and its own timers. That is the median of the 500 relays over 30 s, with one camera at 100 kbit/s. The emulator
wakes a relay twice per frame, when it is sent and when it arrives; a real radio wakes it once.

## The rebuilt mesh in `up`

At `1e29558` the valley's relays took 15.7 to 16.7 cores, against 11.1 to 11.9 for 0.4.0. The number of frames is not the
cause. In one run of the quarter valley on a shared host, each version on its default radio model, the new mesh sent a
third fewer frames (3.4 against 5.1 million), but was polled a fifth more often (1.12 against 0.93 million). The relay's
profile is flat: sleeping, the loop itself, SipHash, `memmove` and `Router::draw_next_hop` lead it, none with over 2.4% of
the run's samples.

On 14 cores the valley was 0.2% viewable, and its relays still took 8.9 cores. The quarter valley on 4 cores shows the
pattern: the cameras still sent 67% of their video, the median frame took 1.1 s, and 10% was on time. So the cameras shed
too little when the delay is in every relay's CPU. [cpu-shortage.md](cpu-shortage.md) has the remedy.

### On real machines

The [results](results-0.5.0.md#across-machines) of the valley are from `d556fb3`, 30 s each on hosts of 8 cores. One of
the three runs had its archive nodes on shared hosts. The surviving gateway's protocol thread seemed fully busy, which
[was wrong](slow-connections.md).

The region ran once of the three times that its target asks for, because each run needs 81 hosts. Four gateway hosts were
overloaded. At an MTU of 1500, `chain_86_percent` on three hosts was all viewable.
