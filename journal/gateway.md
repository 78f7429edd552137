# Serving viewers: gaps, slow readers and failover

## Problem

Promises 1 and 2 must hold at the viewer while gateways die, hang and resume, and while some viewers read at a tenth
of the rate they subscribe to. A hung gateway must be left within about 500 ms, and a slow reader must not mistake its
own link for one.

The figures below come from the setup of `SlowViewer.KeepsGettingLiveKeyframesAndDelaysNoOne`, changing one constant or
condition at a time: 16 cameras at 1.5 Mbit/s, 109 KB keyframe blocks, a 2.4 Mbit/s link, 15 s of virtual time. The link
can carry 41 keyframe blocks. The runs are deterministic, and used a stub for the archive nodes.

## Slow readers

| sender | live blocks | of which keyframes | mean age |
| --- | --- | --- | --- |
| no window: write everything to the socket | 9 | 0 | 1.40 s |
| 512 KiB minimum window, which is like trusting the socket buffers | 9 | 0 | 1.40 s |
| 128 KiB minimum window, queue delay 1,800 ms | 7 | 0 | 1.48 s |
| **128 KiB minimum window, queue delay 600 ms** | 41 | 38 | 1.34 s |
| 128 KiB minimum window, queue delay 300 ms | 39 | 39 | 1.05 s |

Both bounds are needed. A FIFO that expires blocks just before the deadline sends each so late that the client must
discard it: the link is full and nothing is shown. 300 ms is slightly better for the slow reader. 600 ms was kept, by
reasoning and not by measurement, because the same limit applies to the burst that a fast client gets when it primes or
replays 400 cameras, and a drop there costs a whole GOP.

Known limit: the sender does not predict arrival times. On a link that needs more than about 0.6 s for one keyframe
block, most blocks arrive late and are reported missing.

## Telling a hung gateway from a slow link

| rule | failovers of the slow reader | its live blocks |
| --- | --- | --- |
| fail over after 300 ms of silence | 49 | 0 |
| **the same, if a standby gateway cannot reach the active one either** | 0 | 41 |

One keyframe block occupies that link for 360 ms, and heartbeats queue behind it. The bare timeout also failed over when
the whole host stopped for 900 ms. A timeout adapted to the measured rate was not built, since it has no measurement
during the first priming burst, when it is needed most. The standby costs 20 small messages a second. With it, the tests
leave a paused or partitioned gateway within 400 ms, and lose no block of a camera on the surviving gateway.

A first version counted a viewer's own pause as the gateway's silence, redialed, and blamed the gap on a failover.

## Decisions made by reasoning

- **The client derives missing ranges from its cursor.** Ranges sent by a gateway die with its connection, so the client
  would need the same logic anyway. The gateway only supplies causes.
- **The sender converts times to the receiver's clock.** Any client heartbeat is a `ClockBound` sample, so there is no
  handshake, and a browser computes an age with one subtraction.
- **The client decides what is priming.** A gateway cannot: after a delayed or repeated Subscribe, its cache holds blocks
  captured during the subscription, which must be delivered or reported. `min_age` proves which ones are older.
- **Subscribe at every peer.** Tracking each camera's gateway would lose the first blocks after each move. The cost is
  one small message per peer when a gateway's interest in a camera changes.
- **A failover looks back only to the last block received.** Always asking for 2 s would make a restarted gateway fetch 2
  to 4 s of all 400 streams from its peer, ahead of live blocks.

## CPU

`gateway_bench` runs one second of 400 cameras and 1,000 polls, without sockets, decoding or the archive. One run on a
shared 32-core host: 1.4 ms with no viewer, 6.2 ms with 60 x 16 tiles, 67 ms with 600 x 16. The logic thus takes under
1% of a core, and the 2-core budget goes to the kernel and the radio side.
