# A test bed that tells the node nothing

## The problem

0.4.0 was perfect in the test bed and collapsed behind a real link that was 10% too slow. The emulator *was* the node's
`Radio`, so it answered `get_rate()` and `get_backlog()` with the truth, also under `throttle`. An installation ran
another class, which answered from its configuration. The class that mattered was never in a scenario.

## One radio class

`Radio` now has only `send()` and `broadcast()`. `IpRadio` implements it everywhere, over a `RadioDevice`: a UDP socket,
the emulator around a UDP socket, or the simulator's medium. It owns what both worlds must share: a beacon is one copy per
neighbor, and a node gets at most 64 frames between two polls. The pacing queue of the old `UdpRadio` is gone.

With that alone, 0.4.0's mesh went from at least 68% viewable to 2.5% in the overload test (radios throttled to 0.42).
Behind `tc tbf` at 4 Mbit/s with a 2 s queue, three cameras delivered 3.05 Mbit/s with the right rate configured, 1.91
with ten times that, and 2.08 with none.

## Decisions in the model

- **Fates are still decided when a frame is queued.** A real queue would need the sender to wake for each transmission,
  and would stop when `up` pauses the process, which a radio does not. The cost: 256 frames queued under a throttle of
  0.001 would have kept the radio slow for 43 s after the undo. So the emulator is told when the throttle ends.
- **Half duplex** charges the receiver when a frame arrives, one hop delay after it was on the air. Charging at the true
  time would change fates that are already decided. The total is the same. Attempts that were lost are not charged, so
  the model is optimistic where the MAC retries often.
- **`slow_cpu` is a state machine, not a loop.** Running a whole batch at its start was simpler, but a gateway with 64
  frames at 1 ms each would then send wired messages 64 ms before its own clock said so, and the viewers' clock bounds
  would be wrong by the emulator's fault. Each call of the node now starts within its own step.
- **Arrival times** come from `SO_TIMESTAMP`, which is on the wall clock. They are clamped between the last time that the
  socket was empty and now, so a clock step misdates at most one batch, and only within that range.
- **Wired interfaces** are shared by progressive filling. An equal split would waste the share of every heartbeat.

## ARP

Linux revalidates a neighbor that no upper layer has confirmed, and holds its packets when three probes in a row are
lost. Every send now sets `MSG_CONFIRM`. Confirming only after hearing from the neighbor would need a lookup of each
packet's source. It is not needed: replaced hardware sends an ARP request before its first beacon, which updates the
entry. `tests/network` checks both; before the change the entry went through `FAILED` and `INCOMPLETE`.

## Prefetch hints

They reached into 26 files. All runs used 0.4.0's mesh on a quarter of the valley, on a shared host. The simulator's
variants ran at once on one core, three times; `up` alternated.

| variant | `simulate`, CPU seconds | `up`, relay cores |
| --- | --- | --- |
| All hints | 8.0, 9.2, 8.9 | 5.31, 5.22, 5.28 |
| Only the simulator's, for the next node and its frames | 8.2, 9.4, 9.1 | |
| None | 8.9, 10.5, 10.7 | 4.85, 4.99, 5.32 |

The earlier gain of 5% in relays did not repeat, and the mesh's hints gave 2%. Both were removed, with
`Node::list_working_set()`. The simulator's own gain 11%, and stay inside it.

## The simulator's critical path

A fifth of the valley's profile was threads spinning at the barrier. Timing each task showed why: of 1.2 s per simulated
second, 0.9 s was the longest task of each step, usually the region beside a gateway. Five simulated seconds on 16 threads:

| sites per region, spin | wall seconds | CPU seconds |
| --- | --- | --- |
| 20, 150 µs (before) | 8.5, 6.2 | 60, 55 |
| 10, 150 µs | 5.5, 5.1 | 52, 48 |
| 5, 150 µs (kept) | 4.9, 4.5, 6.8, 4.0 | 50, 47, 54, 43 |
| 3, 150 µs | 5.1, 4.4 | 50, 46 |
| 5, 30 µs | 5.8, 5.6 | 48, 45 |
| 10, 150 µs with `yield` | 5.4, 5.4 | 51, 51 |

On one thread the region size made no difference beyond the noise.
