# Bug 28: a restarted gateway stayed below the mesh's sequence number

**Found by** a model that tested the mesh. After a power loss at the gateways' sites the mesh was dark for good, and a
rolling restart stranded a camera.

**Cause.** A gateway learned its earlier number only from its neighbors' advertisements. A restarted relay has none, and a
camera sends none. Nodes ignored offers with an older number, and requested nothing for them.

**Fix.** An older offer causes a request too, and the gateway jumps above the number in it. The request names the node's
own number less 1, which a gateway that has not restarted ignores, so a spreading number causes no further one. This also
frees a camera that holds a retraction. The two scripts are live after 1.0 and 2.0 s.

**Tests.** `AGatewayThatRestartsWithItsNeighborOutbidsTheMesh`, `ACameraAcceptsARestartedGateway` and
`RandomRouteRecoveryTest`.

**Cost.** No format changes. By reading, a 0.5.0 gateway still rises by only one number every 300 ms, so upgrade gateways first.
