# Design review of 0.5.0

A model that wrote none of the code reviewed it against the project's style references. It read all of `src/mesh`, the
radio frame and telemetry codecs, and the camera's rate controller, gateway client, live sender and two streams. The rest
of the change since 612a236 (about 21,000 added lines in all) got only searches: includes between modules, clock reads,
unused names, file sizes and duplicates. Steering was not reviewed.

## The four known items

| item | state |
| --- | --- |
| Prefetch hints in 26 files and in `Node` | Gone from `Node` and the mesh. Five simulator files keep theirs, for a [measured 11%](strict-testbed.md#prefetch-hints), and so does the fountain code's kernel. |
| `config` includes `gateway/http` | Fixed. It still includes `archive` and `camera` headers. |
| Comparison codes and switches in production programs | The codes and four switches are deleted. Six switches remain in every radio program, since measured alternatives must stay selectable. |
| The spool's branch for 0.2.0 | Gone. A test opens spool files that 612a236 wrote. |

## Tuning constants

The counts are of `constexpr` values named `k...`, so they include sizes and limits, and omit unnamed literals.

| directory | constants at 612a236 | at 35f0504 | lines at 612a236 | at 35f0504 |
| --- | --- | --- | --- | --- |
| `src/mesh` | 112 | 99 | 2459 | 2710 |
| `src/camera` | 88 | 100 | 2001 | 2802 |

The total has hardly changed. The mesh now has one job per class, but the rebuild left no fewer values to tune.

## What holds

The mesh and camera take time as a parameter, and count and drop bad input. The mesh's queues are bounded. No source file
has over 420 lines. Of 55 new pairs that share six lines, 54 share only a shape, such as a list of constants; the other is
six lines in a benchmark and a test.

## Bugs fixed

Each has a test that failed before its fix.

- An ack replayed 2 to 4 s later passed for a restart of the neighbor, and removed the route. An echo is valid for twice
  as long as a frame's time, and no replay test fell in between.
- One frame, replayed continuously, held the neighbor's clock back. Its packet was delivered twice, and real video stopped.
- When its watcher count fell, a camera was unwatched from the old count's expiry until the next feedback.

## Left

These come from reading, and were not reproduced.

- `Scheduler::get_delay` counts low bids that will only expire, so they raise the price for watched cameras too, and
  block their large repairs.
- `find_highest_sequence` reads neighbors whose link is down. If only such a neighbor has a newer number, the node
  requests none until it forgets that neighbor, after 120 s.
- A forwarded frame or an indirect probe can be replayed for 2 s, which costs airtime.
- Relays drop a packet's extension, so a later field survives only a route of upgraded relays.
- A camera's count of watchers is the largest that one gateway reports, so it can understate an audience that several
  gateways serve.
- `compute_distance_m` is in `sites/site.h` and `mesh/link_layer.cpp`, and inline in `gateway/peer_monitor.cpp`. It
  belongs beside `Position`.
- `Relay::send_telemetry` resets `Neighbor::sent_count` through a const accessor. `classify_packet` depends on the order
  of `PacketKind`. The camera's switches are declared in `mesh/switches.h`.
- The router, the rate controller and the gateway client each combine price and load cost with weights of their own.
