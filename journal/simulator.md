# Simulator and radio emulator

Figures are from one 32-core AMD EPYC machine that other builds were using at the same time.

## A fade process that two processes agree on

**Problem.** In `up` the emulator runs at each sender, with no hub. Half of the pairs must fade in both directions at
once, a restarted process must resume the same process, and drift and weather change the mean continuously.

| Option | Outcome |
| --- | --- |
| Step a seeded two-state chain from time 0 | Rejected on paper. A restart replays the whole run, and the directions have different means, so their draws diverge at once. |
| Redraw the state in fixed slots | Rejected on paper. Burst lengths become multiples of the slot, and it is not continuous time. |
| Uniformize at the sum of both rates | Rejected on paper. The rate into the bad state is unbounded as the mean approaches 0.95. |
| Shared Poisson recoveries, with one exponential threshold each | Chosen. |

Recoveries occur at the rate 1 / mean burst, whatever the state. Each has a threshold E, drawn from Exp(1). At a time x
after the last recovery, in units of the mean burst, the link is bad if `x * s / (1 - s) > E`, where s is the bad
state's share of time. Good and bad periods are then both exponential, with the right means, which is exactly
Gilbert-Elliott. The random values do not depend on s, so two directions with different means can share them: one's
fades nest inside the other's. Each unit interval hashes its own recoveries from the seed, so any time costs O(1).

Drift had a trap. Interpolating between uniform values concentrates U around 0.5, which would make the worst links
better than specified. Moving between random points on a circle and folding the circle keeps U uniform at all times.

A frame's fate costs 63 ns with a warm cache (`simulator_bench`), or 0.08 cores at the valley's 1.2 million a second.

## Parallel and deterministic

**Problem.** A valley run has about 90 million frames, and all protocol tuning waits for it.

A global event queue is exact but serial, and was not built. With fixed 1 ms steps, nothing sent in a step arrives in
it, so a step's nodes are independent. The cost is up to 1 ms more per hop, which errs against the product.

- Order is fixed by regions of at most 20 sites, which depend on the map and not on the thread count.
- A region writes frames into its own calendar of future steps, and its neighbors read them there. That is one copy,
  and no lock or allocation per frame.
- A barrier of all threads would stall whenever one is preempted. A round instead counts finished tasks, and threads
  steal, so only a thread preempted inside a task delays it.
- Wired messages are few, about 25 per step, so they are moved serially between steps.

With nodes that only send (1.2 million frames of 1,250 bytes per virtual second), a step takes 643 us on one thread, 322
on two and 79 on eight. That is eight times the emulator's warm cost. The profile is flat, with its samples on the first
access to each node's state, so the rest looks like cache misses over 2,400 nodes.

## Power loss inside an operation

Disk operations take no virtual time, so a power loss between two steps would find every append already synced, and
test nothing. The disk is instead armed to throw out of one of the node's next six operations. Messages sent before
that moment are still delivered, which is what exposes an early ack.

## What the campaign catches

The first runs used the real archive, gateway, client and checker under a stand-in camera that bypassed the radio.

| Code | Failing seeds |
| --- | --- |
| Unchanged | 0 of 3,000 |
| Planted: a commit is acked before its sync, which is left to the next commit | 45 of 300 |
| Planted: a node answers as caught up without reconciling | 23 of 300 |

The generator has a pattern aimed at each: every archive node loses power at once, and the read-back starts with one
node stale, one empty and the third paused.

It also found one real defect. Seed 1668 of the first 3,000 lost 29 saved blocks: two archive nodes had each deleted their
oldest footage on running out of space, one of them for only half a second, and the third was dead. The first response,
classing a full disk as data loss so that it hit one node at a time, only hid that, and was reverted. The archive now
deletes nothing for a short ENOSPC, and the campaign again fills any number of disks at once.
