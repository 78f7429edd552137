# Bug 324: one pause of a gateway ended the tunnel around a slow link for 160 s

- **Found by** a model that tested the gateways and clients.
- **Symptom.** After a pause of 0.5 s, a gateway got 3 to 9% of its peer's frames. It was never released.
- **Cause.** The first fix of [bug 313](bug-313-tunnel-through-shared-bottleneck.md) took a silent tunnel for one that shares the link's bottleneck.
- **Fix.** Silence only redials the link. A padded probe decides on the next tunnel.
- **Test.** `BadPath.GatewaysTunnelAroundTheirSlowLinkAgainAfterAPause`, which failed without the fix. The script got all frames.
