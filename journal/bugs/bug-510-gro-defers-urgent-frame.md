# 510: GRO can hide an urgent frame behind a deferred ack

- **Found** by reading, in [the third audit](../reviews/review-growth-third-audit.md). It is not reproduced: a veth pair merges packets only with `gro_flush_timeout`, which the test's namespace could not set.
- **Cause.** With `UDP_GRO`, the kernel merges a neighbor's datagrams of one driver poll, if none is longer than the first. The socket filter sees only the first byte of the result.
  A loss report or a probe directly behind a deferred ack then wakes nobody. `UdpTransport` keeps them apart only when it sends.
- **Effect.** The frame is read at the next wake-up. That is normally no later than the timeout of the deferred ack, which is under 20 ms. Neither the emulator nor the simulator has this delay.
- **Open.** A second UDP port for deferred acks would keep the flows apart, but changes every installation's firewall rules.
