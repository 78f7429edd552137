# The gateway's HTTP server

## Threads

The protocol thread also serves the radio, so it only queues a message (a header and a reference to the block) for an I/O
thread. Each I/O thread has its own `io_context`, so a connection needs no strand. Argon2 has a thread of its own; JPEG,
file reads and large JSON documents share two more.

`http_bench --duration-s 6`, 355 MB/s to 62 viewers, three alternating runs on a shared host:

| Variant | I/O cores | Protocol cores | p99 delay, ms |
| --- | --- | --- | --- |
| 2 I/O threads (chosen) | 0.47, 0.47, 0.59 | 0.17, 0.17, 0.20 | 0.9, 0.8, 8.2 |
| 1 I/O thread | 0.41, 0.46, 0.45 | 0.14, 0.16, 0.16 | 10.0, 3.9, 8.0 |
| 66 ms blocks | 0.97, 0.81, 0.99 | 0.36, 0.34, 0.37 | 14.8, 1.1, 20.6 |
| TLS | 1.01, 1.06, 1.07 | 0.16, 0.16, 0.19 | 66, 48, 47 |

- One thread is slightly cheaper, but TLS needs more than one core, so the default is two.
- Cost follows messages more than bytes: three times the blocks nearly doubles it. The protocol thread's largest profile
  entry is `epoll_wait`. Coalescing wake-ups was not tried; it is the next step if cameras settle on short blocks.
- The TLS p99 looked like a delayed-ack stall. A 30 s run gave 3.5 ms, which points to the benchmark's first 200 ms, in
  which all 400 cameras send a keyframe.

## A slow reader of live.ts

A queue bounded by age is not enough, because the kernel accepts megabytes more, which is many seconds of one camera. Any
fixed send buffer is also many seconds of a low-rate camera. So the handler sets `TCP_NOTSENT_LOWAT` to 1 and takes the next
block only when the socket is writable. `StalledReaderSkipsToFreshVideo` shows a stalled reader getting 1 old block of 30.
The WebSocket needs none of this, since the viewer protocol has acks.

## Exports

The status line waits for the first muxed bytes, so that "no footage", "unavailable" and a wrong codec are ordinary errors.
A later failure can only be signalled by a missing final chunk. The alternative, a temporary file, would delay the first
byte and cost 675 MB of disk per hour. An hour took 1.72, 1.80 and 2.25 s from a warm page cache on a quiet
host, and 5.9 to 8.0 s from a cold one on a host with twice as many runnable threads as cores. With 40 cameras interleaved in
the archive's log, 200 s of one took 0.39 s (MPEG-TS) and 0.47 s (MP4), so the rate is about the same. The target is 36 s.
Replacing the muxer's byte-by-byte `std::ranges::copy` with a block copy made no measurable difference (12.5 s of CPU
against 12.3 s for the whole benchmark). The largest profile entry is the archive's walk over its log index, at 14%.

## Players

Each displayed picture was identified by its checksum, and its time compared with that of a reader without a buffer, during
a 4 s outage, a camera reboot and a 15 s outage.

| Player | Added delay |
| --- | --- |
| `ffplay` | 4.6 to 5.0 s. It probes MPEG-TS for the full 5 s, whatever the stream holds, and plays from the start of that. |
| `-fflags nobuffer -flags low_delay` | Under 0.3 s, but the first picture comes after 5.7 s. |
| `-probesize 32` | 1.1 s. Its decoder threads hold about 15 frames through a gap, and show them afterwards. |
| `-analyzeduration 1`, one decoder thread | Up to 1.0 and 1.2 s in two runs. Chosen for the docs. |
| the same with `-sync video` | 4.4 s after the first gap, because it waits out the gap a second time. |
| `vlc` | 1.0 s; 0.8 s with `--network-caching=300`. |

## Connections per address

The default of 512 lets a dispatch room of 60 browsers share one NAT address, and leaves most of the server's
connections to others. Loopback is not exempt, so a reverse proxy needs the setting raised.

## Sessions

A session is a signed token, not a table entry, so failover needs no replication. At first a logout only cleared the cookie,
and a second window stayed live. Gateways now replicate and store the hashes of ended sessions, so a login still needs only one
gateway. The console's script can read the token, because a cookie does not reach another host name.

## What failed

- Boost.URL 1.81's `port_number()` returns a nonzero number for port 99999. The port's text is now compared with it.
- The first snapshot handler took the first priming block. A gateway primes from the previous keyframe when the latest has
  only just arrived, so the picture was one GOP old. The handler now waits 20 ms for a newer one.
- GCC 12 with AddressSanitizer reported `-Wmismatched-new-delete` for an Asio coroutine with a 4 KiB local array. The array
  is on the heap.
