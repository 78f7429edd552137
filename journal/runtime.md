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

## What is left

Of 307,000 wake-ups, 224,000 have work to do. Letting the sender arm the receiver's timer would remove the rest, for
perhaps a tenth of the CPU, but only inside the test bed and only on one host, so it was not built. Reaching 8 cores
needs fewer packets from the protocol (acks and probes are half of them), or fewer pages touched per packet: the
profile has `malloc`, `free` and tree nodes at about 8%.

## Other decisions

- **Wired authentication is one mechanism.** TLS 1.3 with the wired key as PSK needs no certificates. On loopback the
  data leaves TLS after the handshake, so bodies go from the decoder's buffer to the kernel without a copy. This works
  because OpenSSL is driven directly on the socket and never reads ahead; Asio's TLS stream does.
  `wired.always_encrypt` keeps TLS on; its cost has not been measured.
- **Each run takes a random loopback address** instead of passing bound sockets to its nodes. Nodes then bind as they do
  in the field, a killed node's socket does not collect frames, and one host is just the simplest case of several.
- **Busy time in `/proc/stat` was wrong**: it showed 9 cores while the processes' own clocks showed 19, because the
  kernel samples it on a tick that beats against the relays' grid. `busy_cores` now comes from idle time.
- **Hosts follow host 0's clock** by round trips instead of trusting their wall clocks. An error of tens of
  milliseconds would have shifted frames' arrival times, and put `saved` before `durable`.
