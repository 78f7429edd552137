# A gateway under a crowd

In 0.4.0, 2,000 new viewers cost an earlier one 13% of its video, and requests waited behind video on the same two threads.
All figures are from `overload_bench` on loopback, on a shared 32-core EPYC virtual machine: 20 cameras at 1.5 Mbit/s,
16 tiles a viewer, 500 ms blocks, no TLS and no radio side.

## Admission

Requests, live video and exports have separate threads. Streams are admitted by measured load, since a fixed limit would
be wrong for another bitrate or host. Thread utilization alone failed: with shared cores, the threads looked half idle
while the first viewer lost a third of its video. Admission now also counts the wait for a CPU, and the share of late bytes.

## Fan-out

3,000 viewers take 9 GB/s. In the first profile, copying was 4% of the samples, and wake-ups and TCP's cost per call were
most of the rest. `crowd --viewers 3000 --threads 7`:

| Variant | MB/s | Video cores | Protocol cores | MB/s per core |
| --- | --- | --- | --- | --- |
| One Beast write a message, corked, every 50 ms (one 14 s run) | 3,905 | 3.00 | 0.64 | 1,070 |
| The four changes below (one 14 s run) | 6,077 | 2.91 | 0.40 | 1,840 |
| The first 128 streams on the 10 ms ticks too (three 22 s runs) | 8,889 to 9,033 | 3.46 to 3.66 | 0.65 to 0.77 | 2,020 to 2,200 |

The first two runs ended while viewers were still joining. These four were measured only together:

- One `sendmsg` for a batch. `asio::async_write` limits each call to 64 KiB.
- Batches of 100 ms on shared 10 ms ticks.
- `Mailbox::try_pop` asked for a wake-up that nothing waited for.
- Each subscription walked all of its camera's subscribers, which took a third of the protocol thread.

The last row served 2,967, 2,982 and 3,000 viewers. The limit is the single protocol thread, whose peaks reach the 80% at
which admission stops, and not the hardware. With `--early-frames` there are 15 times the messages, and that thread
stops at about 740 viewers. One such run of three admitted too many, and closed 493 again. Untried: coalescing acks, giving a
crowd whole blocks only, and moving `Subscriber` to the video threads.

A later repeat served far fewer. Three alternating runs gave 2,179 to 2,380 viewers with the former gateway code, and 2,204
to 2,262 with [proportional batches and the new expiry](slow-connections.md). So those are not the cause; the host probably is.

## MediaMTX

Three alternating runs with 960 streams, each frame sent at once. MediaMTX's bytes include RTP headers. Its HLS was not measured.

| Server | MB/s per core |
| --- | --- |
| MediaMTX 1.17.1, RTSP over TCP (`measure_mediamtx.py`) | 84, 82, 88 |
| `crowd --viewers 60 --early-frames` | 258, 209, 243 |

## Polling

Waiting requests share one body, and the producer then rests for 30 times what it took. A cache would return a state older
than a client's own pin. 60 pollers of 2,000 cameras, at up to twice the console's rate, cost 0.13 to 0.14 cores with a rest
of at most 500 ms. With 900 ms, and without the 64 KiB limit, they cost 0.09, 0.09 and 0.10.
