# Bug 277: a client kept following its camera onto a bad path

- **Found by** a model that tested the clients.
- **Symptom.** With 40% loss or lost long packets on the path to the camera's gateway, `watch` got 10 to 39% of the frames, although its other gateway was perfect.
- **Cause.** Only a close by the gateway started a backoff, and heartbeats alone made a connection healthy.
- **Fix.** One connection cannot tell a bad path from a slow line, so both clients try: they close a slow or silent connection if another has been healthy for 3 s,
  and avoid its gateway for 30 s to 8 minutes, also for the failback. A path that was slow itself is no alternative for 2 minutes, which ends the attempts on a slow line.
- **Tests.** `BadPath.ViewerAvoidsTheCamerasGatewayUntilThePathHeals`, `ViewerOnALineThatIsSlowAsAWholeBlamesNoGatewayForLong`, and two in `web/tests/unit/failover.test.ts`.
  The script got 97 and 100% of the frames.
- **What failed.** Avoiding a gateway only while another was responsive: each large message on that one ended the avoidance.
- **Cost.** A line that is slow as a whole changes gateways needlessly, at most about once in 2 minutes, which restarts an archive page. Each retry of a bad path can freeze
  video for about 2 s. A lossy path that carries only archive pages is left only if it goes silent.
- **Replaced** by [probes](../path-estimator.md), which also fixed the console: "leaves a path that delivers media, but too slowly" was its expected failure.
