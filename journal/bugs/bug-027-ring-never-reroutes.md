# Bug 27: cameras behind a dead relay of a ring never rerouted

**Found by** a model that tested the mesh. After one relay of a ring was killed, a camera was dark for all 45 s.

**Cause.** A sequence request took the ordinary draw of the next hop, which omits every former child. A relay with no
other neighbor could not send it, and nothing else made the gateway issue a number.

**Fix.** As in Babel, the request goes straight to the neighbor with the shortest infeasible offer. If that offer is
stale, the request also takes the dead link down. The script's gap is now 0.7 s.

One of 1,500 random maps then still stayed dark for good. A relay kept the old number, because its shortest offer was that
of a dead neighbor on an idle link. A relay that forwards a request now adopts the next number whatever its distance.

**Tests.** `RouteRecoveryTest.ACameraReroutesAroundARing`, and `RandomRouteRecoveryTest`: on 40 seeded sparse maps, with
nodes killed and restarted, links cut and gateways retracted, every camera with a path delivers within 5 s. Before the
fixes of bugs 27 to 32, 14 maps failed. The first version of the ring test had 7 relays and passed without the fix,
since the former child starved too and asked for itself.

**Cost.** The first request waits 20 ms, so that a change that is spreading causes few.
