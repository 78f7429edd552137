# Bug 470: a sudden shortage without viewer gateways freezes pictures for 7 s

Open. `generate_shortage_scenario(206)` has no viewer gateways. A gateway's link falls to 4 Mbit/s for 10 s, just after an archive node has died. That carries
its 2.3 Mbit/s of video once, but not a second time for the viewers. Seven cameras show no picture for over 5 s.

It predates [the changes for slow hosts](../slow-hosts.md), before which the run had 12 `slow_reroute` and was 0.74 viewable; it is now 0.69.
The gateway does turn cameras away, but the pictures return only after 7 s.

Counting a limit on the viewers as evidence that they share the link with the archive did not help: 8 `slow_reroute`.

Two of 110 seeds of that generator failed: 206, and 309 with 5.2 s. On seeds 300 to 323, the mean was 0.981 viewable and 0.990 watched before those changes, with 3 `slow_reroute`,
and 0.983 and 0.984 after, with 1.

It has no expected-failure test, because an unrelated change to the mesh's acks was enough to make seed 206 pass.
