# Bug 284: a slow or lossy link between gateways opened no tunnel

- **Found by** a model that tested the mesh.
- **Symptom.** At 500 kbit/s, or with 40% loss toward the higher-numbered gateway, that gateway got 1 to 34% of its peer's video. A dead link cost nothing.
- **Cause.** Only the dialer's own silence opened a tunnel. And a bad link accepts the redial, so a tunnel would not have lasted.
- **Fix.** A probe reply reports the peer's silence or lag. The dialer also opens a tunnel when heartbeats in either direction have been 200 ms slower than
  probes for 0.5 s. It redials a link that lagged or failed again only after 10, 40 and then 160 s, or when the tunnel fails. Only the dialer closes the old
  connection, since a close by the peer made the transport redial.
- **Tests.** `BadPath.GatewaysTunnelAroundTheirSlowLinkUntilItHeals` and `GatewaysReturnToTheirLinkAtOnceIfNoTunnelWorks`. The script got 100% of the frames.
- **What failed.** Measuring lag as the time since the last heartbeat took a change between frequent and rare heartbeats for lag, and opened tunnels among 30 gateways.
- **Cost.** Video can pass through an archive node for up to 160 s after the link has healed. Each retry of a bad link delays video by under a second. Probes use
  a field that was zero, so no version changed. With a peer of 0.7.0, only the direction toward a new dialer is covered.
