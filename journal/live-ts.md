# One muxer for a camera's `live.ts`

## The problem

Each viewer had a client, a subscription, a playout buffer and a muxer. Two video threads served 800 viewers, at four times the CPU time
of TLS and `send` alone.

## The design

A `LiveFeed` has those parts once, and keeps the last 2 s of MPEG-TS. It belongs to one thread, so it needs no lock. 32 consecutive viewers of
a camera go to one thread, so a few viewers share one feed, and a crowd has one on each thread. Each viewer keeps its own `LiveWriter`, and so its
own deadline. One that joins or falls behind continues at an IDR picture, and its copy gets continuity counters of its own, since FFmpeg
marks a frame after a jump as corrupt.

Three kinds of viewer keep a feed of their own:

- **Open GOPs and intra refresh.** After a gap, the muxer drops leading pictures and renumbers the rest, which is right for only one viewer.
  A viewer that already shares a feed, and must resume at such a keyframe, is reset.
- **`stream=best`.** Its switches and delays depend on the viewer's line.
- **Recorders**, which are never reset.

**The mark of an unverified age** can change during a stream, so a header is not enough. Ending the stream would cost players their picture,
and an SEI message would change the camera's frames. It is in the service name, which FFmpeg and VLC show.

## Results

500 viewers of one 1.5 Mbit/s camera over TLS, on two video threads of a busy host, three alternating runs each:

| | cores per Gbit/s | memory, MiB |
| --- | --- | --- |
| A muxer per viewer | 1.47–1.55 | 381–386 |
| Shared | 0.81–0.84 | 119–120 |
| Only TLS and `send`, 30 writes a second; one run, 1,000 viewers | 0.50 | 54 |

The kernel has 41% of the rest, and TLS 18%. Batching a token's frames, as the WebSocket does, is the next step: the last row falls to 0.23 with two writes a second.

With four viewers behind one HTB class, as in [bug 204](bugs/bug-204-live-ts-starts-old-frames-on-slow-line.md), 3,516 frames arrived at most 1.90 s after they had
reached a viewer on a free line, which lost none. No connection was reset (one run).
