# One copy per uplink

## The problem

In 0.8.0 a gateway sent 2.3 to 2.6 Gbit/s for 0.3 of video: three archive copies, and one for each viewer. On 19 hosts, "decoded to
saved" had a p99 of 1,235 ms with 60 viewers and 29 ms with 6. In two of five runs a gateway isolated itself, apparently for the lag
that its own viewers caused, all its cameras overloaded the other, and nothing was logged. `uneven_uplinks` was 0.48 viewable, with
120 violations. Between two towns, writes crossed 1.51 times, and viewers pulled 720 Mbit/s for 198 of distinct cameras.

## Results

In `simulate`, with an archive quota, while the mesh was being redesigned, so the rows have different meshes. The small maps have a
quarter of the cameras, viewers and link rates. Tuning used seed 35 on them, and seeds 71 and 74 for the last row.

| scenario | viewable | live, worst 1% | saved | decoded to saved p99, ms | violations |
| --- | --- | --- | --- | --- | --- |
| `uneven_uplinks`: target | 0.98 | 0.97 | 0.9999 | | 0 |
| Its own seed | 1 | 1 | 1 | 29 | 0 |
| Seed 91, later | 0.9885 | **0.933** | 1 | 33 | 0 |
| Small, seeds 72, 81, 82 | 1; 1; **0.953** | 1; 1; **0.867** | 1 | 57; 49; 83 | 0 |
| `gigabit_uplinks`: target | 0.99 | 0.98 | 0.9999 | 100 | 0 |
| Its own seed, before and after rate allocation | 1; 1 | 1; 1 | 0.9999; 1.0000 | 18; 16 | **4; 1** `never_saved` |
| Seed 92, last | 0.9999 | 1 | 1 | 16 | 0 |
| Small, seeds 73, 83, 84 | 1 | 1 | 1 | 43; 52; 37 | 0 |
| Small, with viewer gateways and a link for two thirds of one gateway's cameras; three seeds | 0.94–0.95 | 0.90–0.91 | 1 | 2,400–2,700 | 0 |

The one `never_saved` block of the second run was durable on three nodes, 8 ms after its decoding, but its gateway was killed before the acks. The camera then
sent one symbol of it, and no more. The first run's were not traced.

## The archive's copies

**Chosen: a chain, with acks that bypass it.** The gateway sends a block to the nearest of its nodes, which passes it on. Each node acks
on its own connection to the gateway, so the quorum and the ack lease are what they were, and a forwarder cannot make a block count as saved.
An ack now has the checksum, because a forwarded copy can arrive after its key has been reused. Acks through the chain were not built:
they would make the head vouch for the others' boots.

Each hop picks the next by round trip, so a block visits one site's nodes before it leaves. Finding lost copies took four tries,
judged by `ArchiveLoad`, whose links have 13% to spare:

| rule | result |
| --- | --- |
| Lost if a later copy was acked, after 100 ms and twice its latency; always three targets | 8 of 12 tests failed: busy paths differ by more, and each resend adds load |
| The same, but not while that carrier's acks for this node progress; two targets for a block that has waited 200 ms | Passed. But a node that a carrier rarely serves showed no progress, and its copies were resent |
| Progress of the carrier for any node instead | The second hop's queue looked like a loss: 2 failed |
| Both kinds of progress, and none expected of a paused node | Passed |

## Viewer gateways

A viewer gateway already has the media of a watched block, so the radio gateway sends it only the header and the targets. In
`gigabit_uplinks`, 8 MB of 4.5 GB crossed a second time. All gateways rank the viewer gateways alike for each camera, and fetch only from
a better one, so there is no cycle.

- **Wrong guess:** go around a viewer gateway whose queue is 300 ms longer than the archive's. On a link that is shared fairly, its
  flow is the largest and always has the longest queue, so the detour doubled the load and kept the queue. The limit is now 1 s.
- A restarted viewer gateway fetched 2 to 4 s of cache for half the cameras, which collapsed a link with 30% to spare. One that takes
  over now starts at its subscriber's position. Its first new viewers can wait for a keyframe.
- **Wrong guess:** rank a gateway last as soon as it suspects the source, after 150 ms. A keyframe silences a narrow link for longer, and each
  change repeated video. That failed campaign seeds 9017, 9077, 9169 and 9355. Two changes to the backlog's pace fixed none of the first two;
  a timeout of 1 s fixed all four.

## Sharing a short link

No gateway is told its link's rate. Under fair queueing only the largest flows see a delay, so a full uplink looks like a few slow viewers.

**Moving viewers** needs no proof, because it is harmless. On the small uneven map:

| step | viewable |
| --- | --- |
| 0.8.0 | 0.48 |
| One archive copy alone | 0.54 |
| 15% of the subscriptions move every 250 ms, and the first budget below | 0.82 |
| The second budget | 0.93 |
| 25% every 600 ms; the peer learns first; all viewers leave at one block, so that it fetches no cache | 1 |

**Viewers yield to saving.** The first `ViewerBudget` cut their rate by 15% every 200 ms while pings were delayed. It failed both ways. Sent
bytes hid the cut behind 400 ms of window, so it gave up on a shared link, and the backlog reached 8.9 s. Ping delays jump as blocks change
heads, so it took a slow archive for a draining queue, and held viewers at a fifth. The second drops them to the floor at once, which makes the
archive's gain unmistakable, and watches the age of the oldest block. With viewers that want twice the link, the backlog peaks at 0.34 s, at each
probe for more room. It first also gave a backlog priority, which would have starved viewers after every outage.

**Moving cameras, first design.** `UplinkPricer` took the rate of saving during a lag as the capacity, gave it to the rate allocator, and integrated a
surcharge. With scripted cameras and a link for 14 of 20, between 8 and 14 stay. Isolation remains for a link that saves under half.
With real cameras, in the table's last row:

| variant | viewable | `slow_reroute` | share of the slow gateway's cameras that stay |
| --- | --- | --- | --- |
| Before routes had prices | 0.74 | 24 | not counted |
| The surcharge rises by up to 8 km/s | 0.89 | 3 | 5% |
| By up to 2 km/s | 0.77 | 8 | 0, in the end |
| By up to 4 km/s, a higher estimate of the capacity, and no isolation for 8 s | 0.84; 0.85 | 2; 27 | 24%; 20%, where half would fit |
| **Chosen:** 8 km/s, and isolation, which this overload triggers | 0.94–0.95 | 0 | 0 |

An audit with real programs found that an archive fault during a limit drove the budget's capacity toward zero, and the campaign that a
limit outlived a 2 s collapse by 10 s. The budget now keeps an episode's first estimate, and ends once the copies are timely but take over
60% of it. On such a link, with too many viewers, it therefore comes and goes.

## Moves of the right size

Traces of the misses showed four causes. Viewers left in steps of 25%, too slowly for an excess of a third. Their clients then fled all at once, and
overloaded the other gateway. The count of delivered bytes missed 30% of the blocks, whose first node acked last, so every capacity was too low. And the
surcharge took longer to move a camera than isolation took to move all.

- `ViewerOffload` computes the demand from each camera's rate, and moves the excess over 80% of the measured capacity in one step. It remembers that
  capacity, and moves later viewers at 93%. For 2 s after a move, queues drop video later, and are not reported as slow.
- `CameraOffload` replaces the surcharge. It names the cameras that must leave, in a flag of their feedback, and they leave within about a second.
- The backlog is [held back](bugs/backlog-freezes-a-narrow-link.md) while viewer gateways wait, and their feed is never limited for the archive's sake.

| scenario | before: viewable; live, worst 1% | now |
| --- | --- | --- |
| `uneven_uplinks`, its own seed | 0.983; 0.95 | 1; 1 |
| Seeds 101 and 102, before the last fixes | not run | 1; 1 |
| A quarter of it, seed 1, which was used for tuning | 0.73; 0.40 | 1; 1 |
| `gigabit_uplinks`, its own seed | 1; 1, no `never_saved` | the same |
| 60 cameras behind viewer gateways, one link falling to 40 Mbit/s; seeds 2 and 3 | 0.90, 0.88; 0.73, and two violations | 0.999; 0.975 |
| The same, seed 1, for tuning, where 21 cameras left and 40% of the video stayed | not run | 0.981; 0.975 |
| 24 cameras of 500 kbit/s, one link falling to 8.5 Mbit/s; twelve seeds | 0.62–0.81; 0.53–0.83 | 0.90–0.97; 0.83–0.93 |

The changes were measured only together, except these:

| tried | result |
| --- | --- |
| A second step that takes the reduced demand for the capacity | It moved nearly all viewers, and overloaded the peer: 0.987 on the quarter's seed 6, against 1. |
| Measuring the capacity anew while cameras leave | Drops and second crossings halved the estimate, and 28 cameras left instead of 16. |
| Tunnels while cameras leave | A probe passed on the shared link, the replays filled it, and the gateway isolated itself: 0.94 against 0.98. |
| Moving cameras before the lag reaches 500 ms | 0.940 viewable against 0.931 on those twelve seeds. Not worth the risk of needless moves. |
| Moving cameras only for a lag of saving | The campaign's new shortages froze pictures for 7 and 9 s in 2 of 40 seeds: the link carried the archive's copy, but no second one for viewers. That now moves cameras too, and all 40 pass. |

`uneven_uplinks` was 0.963 viewable, and 0.90 live for the worst 1%, on seed 625935 in an earlier table. On 7203472 that seed is fully viewable and live, and so are
its own seed and 41001 to 41003 on dbbdc89. So is 41004 with the fixes of bug 470. Which change cured it was not traced. [Bug 470](bugs/bug-470-shortage-without-viewer-gateways.md) has the later changes to how many cameras leave.

## What stands in the way

- `gateway_failure` froze for 667 ms on its own seed, and for 1,000.015 ms on seed 103, against a target of 1,000. Nothing here addressed that.
- A shortage takes about 1.5 s to show and 1 s to relieve. On small links that costs some cameras a GOP, and 2 of 10 variants of campaign seed 7200023 froze for 4.5 s.
- [Known issue 384](bugs/bug-382-causes-around-gateway-faults.md): each connection's minimum window is too large for a link of a few Mbit/s.
- The archive's copy goes through a viewer gateway even if that is far away and the archive is in the same room.
- A viewer gateway keeps a distributor that is slow but not silent.
- A new viewer's first GOP crosses the uplink again. A viewer gateway that subscribed to every camera would avoid that.
- No test or measurement shows that the archive's chain crosses between two sites once; only the live video's tree has a test. No test runs the console against a viewer gateway.
- These remedies have not run across real machines, whose links queue first in, first out.
