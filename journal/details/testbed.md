# Details from docs/testbed.md

These passages stood in [that page](../../docs/testbed.md) before it was [shortened](../manual.md). The code has the current constants.

## Fault campaign and fuzzing

Each seed draws three scenarios: a dense map with short overlapping faults, the same with link rates, sectors or channels, and a ring or ridge line with jitter, long delays,
restarts of a whole site and lasting archive faults. Every fourth seed draws another, in which the archive gains or loses a
node by rolling restarts, and every second one with viewer gateways and narrow wired links; half of those also draw a link that is too slow for its cameras. It fails if `check` fails, a frame reaches the hop limit, nothing is
saved, or a node throws or hangs. The later ones, and every third of the first, must also recover fully within 60 s. Holds and
changes of placement are drawn by `tests/archive/capacity_campaign_test.cpp`, and the addition, retirement and removal of
archive nodes by `membership_campaign_test.cpp` beside it.
