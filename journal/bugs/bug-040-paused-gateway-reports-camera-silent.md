# A gateway that resumed from a pause called healthy cameras silent

- **Found by** a model that checked clients' records.
- **Symptom.** 23 to 42 `camera_silent` notices in ten pauses of 5 s, with eight cameras.
- **Cause.** Statuses that had waited in the socket were recorded as new. Naming no later block, they seemed to prove a paused source.
- **Fix.** A status that has waited 500 ms in the gateway's socket is answered, but not recorded. For 3 s after a gateway's outage,
  only a camera's own statement blames its source.
- **What failed.** That alone left 56 `no_route` notices in ten pauses. A gateway's own pause now also explains the silence of a
  peer's camera that was live before it.
- **Tests.** `StallCause.StatusThatWaitedForAPausedGatewayDoesNotBlameTheSource` and
  `StallCause.GatewayThatResumesDoesNotBlameTheRouteOfAPeersCamera`.
