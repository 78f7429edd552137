# Bug 309: pauses of a gateway kept its healthy link in a tunnel

- **Found by** a model that tested the fix of [bug 284](bug-284-slow-link-between-gateways.md), which caused it. It was never released.
- **Symptom.** With repeated pauses of 0.1 to 0.45 s, as on a busy host, video went through an archive node for most of 30 s. One longer pause could do so for
  about 10 s. No frames were lost, but the redial delay grows to 160 s, which is enough for `RidgelineGatewaysPartitioned`.
- **Cause.** A gateway that resumes reads old heartbeats, and its probe reply can overtake its own heartbeat. Both counted as a bad link.
- **Fix.** For 300 ms after a pause of 150 ms, a gateway reports no lag, and marks its replies. Only the dialer's own silence then opens a tunnel, which it redials at once.
- **Tests.** `HealthyPeerLink.*`, which failed without the fix. On the programs, no tunnel outlasted the pauses in 5 runs.
- **What failed.** Ignoring only the lag: silence still opened brief tunnels, and each raised the redial delay.
