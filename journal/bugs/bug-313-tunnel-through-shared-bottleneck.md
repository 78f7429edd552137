# Bug 313: a tunnel through the link's own bottleneck lost most of the video

- **Found by** a model that tested the fix of [bug 284](bug-284-slow-link-between-gateways.md), which caused it. It was never released.
- **Symptom.** A gateway whose wired interface carried 2.8 Mbit/s got 16 to 30% of the frames of two cameras at its peer, with freezes of 20 to 29 s. 0.7.0 got 50 to 64%.
  After a first fix, each attempt at a tunnel still froze a camera for 6 to 9 s.
- **Cause.** Small probes have no queue of their own, so a tunnel always looked faster than the saturated connection. Each change of connection repeats video, whose
  queue then looks like silence and opens the next tunnel.
- **Fix.** Before a tunnel replaces a slow or lossy link, one probe and its reply carry 125 ms of the link's traffic. If that takes 75 ms longer than a small probe,
  the link stays, and for 60 s only a silence of 1 s opens a tunnel. The test is repeated after 3 s, and then every 30 s. A tunnel that lags for 1 s still gives way to the link for 160 s.
- **Tests.** `SlowGatewayLine.*`, which failed without the fix with freezes of 4.8 s and 177 s, and `BadPath.GatewaysKeepTheirLinkIfATunnelSharesItsBottleneck`.
- **Measured.** With 2 Mbit/s toward the dialer, the programs got 83 to 92% of the frames, with a longest freeze of 2.9 to 4.2 s in each of four runs. Before, they got 61 to 73%
  with 4.4 to 9 s, and 0.7.0 got 69 to 84% with 4.1 to 5.8 s.
- **What failed.** Padding of 500 ms itself made the link seem silent. Without the longer silence timeout, freezes reached 11 s.
- **Cost.** On a slow line, the test takes 125 ms of every 30 s, and a real cut gets its tunnel after 1 s. A slow link gets no lasting tunnel if the archive nodes are
  under about 1.7 times as fast as the video, or so distant that TCP's slow start fails the test, or if the peer is of 0.7.0.
