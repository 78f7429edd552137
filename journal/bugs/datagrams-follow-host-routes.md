# Datagrams for a neighbor followed the host's routes

Found by a model that ran the programs in network namespaces, set up as the manual said.

- **Symptoms.** `babeld` routed a lossy neighbor's address through another relay, so that relay's death cut the direct link too, and a
  reroute took 18 to 36 s. A second radio lost its host routes when its interface restarted, and its neighbors for good.
- **Fix.** A neighbor in the subnet of the node's address gets its datagrams with `MSG_DONTROUTE`, which skips routes through a gateway,
  on the interface where it was last heard. Until it is heard, each interface with that address gets a copy. No host routes are needed,
  and the interface gives the link layer its radio index. The gaps were 0.5 s with `babeld` and 1.2 s after the restart, in one run each.
- **Rejected.** A TTL of 1 prevents the detour, but leaves the link cut. Restoring routes needs `CAP_NET_ADMIN`. Documenting a persistent
  configuration would have left a route per neighbor to maintain by hand.
- **Tests.** `test_datagrams_ignore_routes_through_other_hosts` and `test_second_radio_needs_no_routes_and_survives_a_restart`, which both
  fail on 0.8.0, and `NeighborInterfaces.*`.
- **Open.** Linux ignores `MSG_DONTROUTE` for IPv6, where a daemon's host route on the same interface still wins. Radios behind one switch
  port share an index. A link that sends on one radio and receives on another is not supported.

## A link that drops long frames

The link layer already avoided such a link, but nothing told the operator. After three failed tests of full size on a link that has stayed
up, the sender now logs the neighbor and the MTU (`ALinkThatLosesLongFramesIsLoggedOnceAndADeadOneIsNot`). If it was the only route,
video queued for it, and viewers saw `congestion`. Video for such a link is now dropped, and they see `radio_loss` (`VideoDoesNotQueueForALinkThatLosesLongFrames`).
