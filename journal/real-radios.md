# Real radios in the test bed

## Problem

Every link had one rate, a node had one transmitter, and gateways received without limit. A prototype with a rate per link showed that
the mesh was fitted to that: it delivered 11 to 30 Mbit/s of an offered 150, where the links could carry over 400. Retries make all
reception rates equal, so links of 6.5 and 13 Mbit/s carried 31% of the bytes in 64% of the airtime.

## Decision

The prototype's model is adopted, without its way of telling nodes their rates. The SNR is an assumption: the median link has 39 Mbit/s,
and 12% have 6.5. **1c4aa13 is the baseline**, with the mesh of 0.8.0.

| scenario | viewable, prototype | viewable at 1c4aa13 |
| --- | --- | --- |
| `link_rates` | 0.05 | 0.046 |
| `valley_link_rates` | 0.80 | 0.797 |
| `shared_channels` | 0.01 | 0.010 |

`chain_86_percent` and a shortened `field_radio` gave histories and reports that were identical to those of 5d6cdc4, byte for byte.

The prototype kept rates and sectors in its scheduler. Here they are in `RadioEmulator`, and `MacScheduler` only queues and times
aggregates, so `up` shares them. That also corrects three omissions of the prototype, none of which these scenarios exercise in their
viewable ratios: `throttle` had no effect, `slow_cpu` did not charge for sending, and airtime omitted access and reception.

## `up`

Separate processes cannot wait for each other's radios, so a reception delays the receiver's own transmissions instead. On 95 relays
with two sectors and 30 cameras, at 0.08 of the limit, one run each:

| runtime | frame p50; p99, ms | ten busiest radios: reception; access; waiting; idle, % |
| --- | --- | --- |
| `simulate` | 27; 186 | 30.5; 4.9; 6.2; 42.6 |
| `up` | 25; 152 | 30.5; 5.6; 0; 49.1 |

So `up` is optimistic by the waiting, and a radio that only receives can take more than its airtime. Judge overload in `simulate`.

## The scheduler's cost

Contention is global, so the scheduler is one task. It first ran alone between steps, with about 16% of `link_rates`' CPU time, and cost
the nodes their lookahead. With a hop delay of at least 1 ms it now runs one step behind the nodes, beside them, and frames are
classified by their sender's thread. A run with eleven faults and shared channels gave an identical history before and after.
In a profile of `valley_link_rates` the task had 20% of the time, mostly in cache misses, and 16% once senders resolved each frame's
radios and it prefetched. So threads can gain at most about six times there; the real gain was not timed on a quiet machine. Dividing the scheduler by region would change its random draws, and was not tried.

## Site lists

A site list's `links` count in both runtimes, at any length. A link beyond `range_km` has the loss of one at that range.

## The fault campaign

Each seed runs a third scenario on these radios, from a random stream of its own, so the earlier scenarios of every seed are unchanged.
Its maps have at most five cameras, so it tests the promises under faults, not capacity.
Before the redesign of the mesh, seeds 1 to 40 and 5001 to 5300 all passed.
