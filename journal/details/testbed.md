# Details from docs/testbed.md

These passages stood in [that page](../../docs/testbed.md) before it was [shortened](../manual.md). The code has the current constants.

## Fault campaign and fuzzing

Each seed draws three scenarios: a dense map with short overlapping faults, the same with link rates, sectors or channels, and a ring or ridge line with jitter, long delays,
restarts of a whole site and lasting archive faults. Every fourth seed draws another, in which the archive gains or loses a
node by rolling restarts, and every second one with viewer gateways and narrow wired links; half of those also draw a link that is too slow for its cameras. It fails if `check` fails, a frame reaches the hop limit, nothing is
saved, or a node throws or hangs. The later ones, and every third of the first, must also recover fully within 60 s. Holds and
changes of placement are drawn by `tests/archive/capacity_campaign_test.cpp`, and the addition, retirement and removal of
archive nodes by `membership_campaign_test.cpp` beside it.

## Radio model

- `mac_scheduler` is CSMA without collisions. An aggregate takes the queued frames for the oldest frame's neighbor, up to
  32 or 4 ms. `up` approximates it: aggregates are consecutive frames, and a reception delays the receiver, not the sender.

## Running `up`

A host is `ADDRESS[:FIRST_PORT][=ROLES]`. It uses UDP and TCP ports from 10000, and needs IP fragments to pass. Nodes
that no host names go to the hosts without roles. Host 0 must stay up; another may be cut off for three minutes, or
restarted before the drain ends. To test power loss, put `--data-directory` on the disk under test and `--output` on a
`sync` mount, because a lost history line could hide a lost block. For archive nodes alone, run
`build/bin/archive_durability record` on a host that stays up, and `check` afterward.
