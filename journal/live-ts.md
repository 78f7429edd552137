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
