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
byte and cost 675 MB of disk per hour. An hour took 1.72, 1.80 and 2.25 s from a warm page cache.

## Sessions

Gateways hold only soft state, so a session is a signed token, not a table entry. Failover then needs no replication. The
costs: logging out does not revoke a copied token, and the console's script can read the token, which it needs for the
other gateways.

## What failed

- Boost.URL 1.81's `port_number()` returns a nonzero number for port 99999. The port's text is now compared with it.
- The first snapshot handler took the first priming block. A gateway primes from the previous keyframe when the latest has
  only just arrived, so the picture was one GOP old. The handler now waits 20 ms for a newer one.
- GCC 12 with AddressSanitizer reported `-Wmismatched-new-delete` for an Asio coroutine with a 4 KiB local array. The array
  is on the heap.
