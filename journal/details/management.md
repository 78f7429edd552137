# Details from docs/management.md

These passages stood in [that page](../../docs/management.md) before it was [shortened](../manual.md). The code has the current constants.

## Waves

The first wave is 1% of the relays, at most 20, and the second includes as many of the cameras. A later wave has at most half of the
cameras, and 40% of the relays at each distance from the gateways. Every camera keeps a route, and a relay moves its traffic away for 2.5 s before it
stops. Relays that some camera cannot do without restart last, together. A rollout halts when over one in 20 of a role's restarted nodes has
reverted or stays silent. Nodes on trial then revert, and confirmed ones stay.

## The control channel

A **call** is a request and a response of at most 64 KiB each, in segments of 960 bytes. The gateway keeps four segments in flight, and
resends after 1 to 4 s. The node only answers.

Requests (packet kind 7) follow **reverse paths**: each relay and gateway remembers the neighbor from which a node's last telemetry, status or reply came.
Replies (kind 8) are routed like video. Both let live video pass until they have waited 400 ms longer than it. A node asks for a call with a sealed
reply for gateway 255, and the leader calls an idle one every 10 minutes. The calling gateway sends through all gateways (wired type 184; 185 elects the leader), and then through the one that carried the last reply.
