# Slow hosts on the wired side

## The problem

`state` on [137 shared hosts](real-machines.md#the-state) was 0.53 viewable, and lost 27,555 of 101,000 blocks after decoding. A slow viewer gateway kept
distributing its cameras to all others, and gateways took their own stalls, or an archive host's, for a slow link.

## Reproduction

The test bed's `steal` action stalls a node in bursts, in `simulate` and, by SIGSTOP, in `up`. `scenarios/slow_hosts.toml` has 6 radio gateways, 12 viewer gateways
and 6 archive nodes. Six of them lose 50 to 65% of their time and the rest 20%, and the viewer gateways that stall least need about 82% of their links.

| seed | before: viewable; worst 1%; watched | after |
| --- | --- | --- |
| 36, 2, 3: used for tuning | 0.986, 0.813, 0.977; 0.68, 0.60, 0.60; 0.994, 0.991, 0.988 | 0.991, **0.989**, 1; 0.90, 0.88, 1; 0.999, 0.998, 1 |
| 11, 12 | 0.989, 0.887; 0.73, 0.65; 0.987, 0.986 | 0.9995, 0.998; 0.95, 0.90; 0.9999, 0.999 |
| 21, 22, 23 | 0.953, 0.971, 0.957; 0.83, 0.53, 0.23; 0.983, 0.973, 0.941 | 0.999, 0.998, 0.999; 0.93, 0.88, 0.93; 1, 0.999, 1 |

Seeds 2 and 23 had 1 and 5 `slow_reroute` before, and none has one after. A frame's p99 fell from 930–1,250 ms to 370–670. With 96 cameras, the worst 1% is one camera,
and 0.90 is one GOP. A small `up` with six stalling nodes was 0.994 viewable both before and after; its 192 log lines of new tunnels fell to none, and to 2 in a later run.

## Design

`DelayMonitor` divides a gateway's delays among its host (the lateness of its 50 ms tick), its link and the other ends. Peers count by the bytes that they are offered.

| change | reason |
| --- | --- |
| A viewer gateway publishes a relief level, and cameras are divided by weighted rendezvous hashing. | All gateways compute the same tree, so a block still crosses the uplink once. A stall of 400 ms, or a fifth of all time, costs it all work at once. A queue costs steps of 30% or more. |
| It sends the same share of its viewers away, with CameraLocation. | Released clients and the console already follow that. |
| A viewer gateway has no `ViewerBudget`. | Its trial could never succeed: the "archive's rate" was the bytes that it was handed. A source resends what it does not carry. |
| A radio gateway subtracts its lost time from every queue, counts a delay only if most new blocks wait, and never limits viewers for a viewer gateway's feed. | One stalled carrier made the oldest block old. |
| It keeps its cameras while viewer gateways get nearly all live video in time. | Two slow archive nodes isolated it within 2 s. |
| No tunnel opens just after a pause, and a slow end or a viewer gateway needs a longer silence. | Not expected: on resuming, a probe's reply overtook the heartbeats. One simulation opened about 300 tunnels, each of which replaced a connection and its queue. |
| A viewer that fails over starts the new gateway's subscription at its own position, and one that is further behind restarts it. | It fetched 2 to 4 s of every camera, and overloaded the standby. |

With one change switched off at a time, before the second round, on seeds 2 and 12:

| switched off | viewable | watched | frame p99, ms |
| --- | --- | --- | --- |
| Nothing | 0.9995; 1 | 0.9999; 1 | 406; 476 |
| Relief | 0.998; 0.997 | 0.997; 0.994 | 697; 855 |
| Only moving viewers | 1; 1 | 1; 0.9994 | 441; 547 |
| The rules for tunnels | 1; 0.999 | 1; 1 | 417; 548 |
| The restart | 0.998; 1 | 0.9998; 1 | 405; 449 |
| The budget's removal; the majority of blocks | unchanged | unchanged | unchanged |
| Relief and the rules for tunnels | 0.995; 0.987 | 0.995; 0.990 | 846; 931 |
| All of these, and the subtraction | 0.985; 0.983 | 0.991; 0.985 | 1,024; 1,014 |

The rest of the way to 0.81 and 0.89 is probably the start at the viewer's position, which had no switch. The subtraction changed one of seven small runs with a stalling
radio gateway, which was truly short: it prevented a trial, and gave 0.89 viewable and a worst live ratio of 0.93, against 0.95 and 0.79.

## What failed

| tried | result |
| --- | --- |
| All or nothing: relieve the slowest third | A gateway that was only full passed its whole load on, and filled the next: 0.997, 0.976 and 0.997 on the tuning seeds, against 0.989, 0.9995 and 0.996 with shares. That is within their noise; shares were kept because they move less at once. |
| Sending each subscription to its camera's distributor | Better in `simulate` (0.995 to 1 on seeds 36, 2, 3, 11 and 12), since it saves the copy between viewer gateways. On real machines, see below. |
| Only a majority of all connections as evidence | Fair queueing delays only the largest flows, so a full gateway never reported. Two peers with a fifth of the peers' bytes now suffice. |

## The state on 153 hosts, and the second round

With the first round's changes (7fe8c766) and a larger layout, `state` was **0.78 viewable, and 0.23 for the worst 1%**, with 57 `slow_reroute` and no other violation. These hosts had less
steal time than before, so the runs do not compare directly.

- No gateway limited viewers or moved a camera, and none lost over 0.6 s. 18,040 blocks were still lost after decoding, on the last hop: gateways skipped 45,000 blocks for viewers
  and 2,600 for peers.
- The hosts' network, a tunnel with one thread, was probably full. A viewer gateway sent 2.2 Gbit/s and received 1.2. Viewers' hosts received 1.4 with 58 to 89% of their cores busy, and
  21 of the 34 worst cameras were on the two with 26% steal time.
- Every viewer gateway therefore saw queues, and a changing third was relieved. 520 viewers ended with 7,539 connections, each with its own heartbeats and small packets.

So a queue now counts only if it lasts 200 ms and is three times the other gateways' median, a viewer moves as a whole, and a fast connection acks every 25 ms instead of every 64 KiB.
The first table has these changes. Their effect on real machines is not in this entry.

## Where a gateway's CPU time goes

`perf` on one viewer gateway in `up`, with TLS on both sides, on a busy host:

| load | cores | protocol thread | viewers' threads | peers' threads |
| --- | --- | --- | --- | --- |
| 21 viewers, 0.7 Gbit/s, 4 peers | 0.43 | 15% | 64% | 20% |
| 0.04 Gbit/s, 42 peers, the host overloaded | 0.15 | 17% | 13% | 56% |

**The protocol thread is not the limit**, and no function of it reaches 0.5% of the samples. The viewers' threads spend 45% in the kernel, 22% in OpenSSL and 11% in copies.

## What stands in the way

- Copies between viewer gateways are half of their traffic in `state`. Avoiding them takes a connection from each viewer to most gateways.
- Without viewer gateways that watch nearly all cameras, a radio gateway can still take two slow archive nodes for its own link, until its peers report the same.
- Stalls of a few milliseconds rarely delay the tick, so the lost time is an underestimate: 1.6 of 6.6 s with bursts of 10 to 60 ms.
- `UplinkMonitor` still has its own rule for isolation, and `PeerMonitor` its own for silence.
- Known issue 384 remains. The radio gateway's link heals just as the viewer gateway's slows, so 1.7 s of backlog fills each window before any queue shows, and takes 3.5 s to drain.
- In an overloaded `up`, 49 `unreported_missing` appeared; the 8 that were sampled belonged to two viewers. A client has 400 ms of margin for its notice, so a stall of
  the viewer's own process probably caused them, and the earlier 9 in `state`. That is not proved.
