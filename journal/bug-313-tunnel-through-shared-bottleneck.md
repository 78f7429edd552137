# Bug 313: a tunnel through the link's own bottleneck lost most of the video

- **Found by** a model that tested the fix of [bug 284](bug-284-slow-link-between-gateways.md), which caused it. It was never released.
- **Symptom.** A gateway whose wired interface carried 2.8 Mbit/s got 16 to 30% of the frames of two cameras at its peer, with freezes of 20 to 29 s. 0.7.0 got 50 to 64%.
- **Cause.** Probes have no queue of their own, so a tunnel always looked faster than the saturated connection. A tunnel that lagged was replaced by another, or
  opened again after each redial.
- **Fix.** A tunnel that lags for 1 s, or fails, gives way to the direct link. For 160 s, only the dialer's own silence then opens one, as in 0.7.0.
- **Test.** `BadPath.GatewaysKeepTheirLinkIfATunnelSharesItsBottleneck`, which failed without the fix. The programs got 44 and 48% in 25 s, including the attempt.
- **Open.** On such a line, each attempt froze a camera for 6 to 8 s, against at most 3.6 s in 0.7.0. After a tunnel has failed, a slow link gets none for 160 s.
  `BadPath.GatewaysTryATunnelAgainAlthoughItSharesTheirBottleneck` is the expected failure. It shows the attempt, not the freeze.
