# Design review and the first run of CI on a fresh machine

The review covered `core`, `runtime`, `wire`, `camera`, `gateway`, `client`, `config`, `apps`, most of `testbed` and of
`gateway/http`, and the start-up path of `mesh`, by reading. `archive`, `fountain`, `media`, `planning`, `sites` and
`testbed/analysis` got only the mechanical checks: the include graph, repeated lines, function lengths, unused
declarations, vocabulary, and the links, paths and identifiers that the docs name. `web/` got those for repeated lines
and vocabulary.

## Findings

No include pointed up the module list, and the scan found no C++ function outside the test cases longer than 45 lines. The
search for repeated runs of six lines found almost only lists of constants. Every real duplicate below was found by
reading, because each is too short or differently worded.

| finding | change |
| --- | --- |
| Three ways to count cores. `simulate` ignored a container's quota, and `campaign` the affinity mask too. | `count_usable_cores()` in `runtime` |
| `up` and `provision` each had an X.509 builder, a writer of `endpoints.json` and an fsync helper | One of each. `testbed` now depends on `planning`. |
| "A gateway or an archive node", "a metric that is a counter" and "the next block ID" were each written out five times or more | `is_wired()`, `is_counter()`, `BlockId::get_successor()` |
| Two libraries linked themselves to the `ridgeline` target above them | Moved to `src/apps` |
| `sites` included `mesh` for `Position` | Moved to `core` |
| The tests had three timeouts and two polling loops | `tests/support/wait.h` |
| `/readyz`, a metric, the OpenAPI file and the console gave an outdated definition of an isolated gateway | Reworded |
| Four unused declarations | Removed |

Left as they are:

- The console implements the viewer's cursor and failover again in TypeScript. Compiling `client` to WebAssembly would
  remove that, at the price of another toolchain. A change of the protocol must be made in both.
- `gateway/http` also holds the export logic that the command line uses, and `config` includes its settings. Splitting
  it would move code and remove none.
- `up` and `simulate` each assign viewer IDs and first gateways to the recording and read-back viewers.
- The production programs contain the test bed's platform behind `--testbed-slot`, so that `up` tests what is shipped.

## The second reading

`media`, `planning`, `sites`, `config`, `gateway/http`, the command line and `web/` were then read in full, but for the
console's styles and a few small views. The mesh's forwarding and routing and most of `camera` were read for defects only.

| finding | change |
| --- | --- |
| With sites numbered from 1, `ridgeline export 7` saved the footage of the site named 8 | An ambiguous CAMERA is refused; `camera:ID` is exact. |
| A camera with a login and a trial source was provisioned with keys that its node refused as unknown | The node accepts them. |
| Planning, `--check` and the node each validated RTSP settings, and only the node completely | `make_rtsp_camera()` serves all three. |
| The map drew a removed camera as healthy, and offered it for a smoke report | It is gray, and in no list. |
| The header said "not saving" with a single archive node | Fixed |
| Snapshots and time-lapses each extracted a block's keyframe | `parse_leading_keyframe()` |
| After an outage, one sample from a gateway with a wrong clock stepped a camera's dates | Fixed in `UtcAnchor` |
| A camera node whose IP camera was silent never left a dead gateway | It now moves, and goes on backfilling. |

263 variants of site lists, settings and node files, as spreadsheets and editors save them, gave the same result or an
error that names the cause, apart from deliberate changes to a name. The RTSP client stays hand-written, for the reasons
in [ingest.md](ingest.md).

## The archive and the fountain code

Both were then read in full. Their includes reach only `core` and `wire`.

| finding | change |
| --- | --- |
| Compaction's pacing was in `Storage`, and its layout, copying and publishing in one class | `Compactor` paces and publishes; `ChunkWriter` and `WriteBuffer` copy. |
| New blocks overtook queued ones on the way to a slow node | Sent in order ([archive.md](archive.md)) |
| The field's tables were built three times at run time, through ISA-L | Constants in `field_tables.h` |
| Unnamed values: file 0 for "uncommitted", 5 pings, and a file number as a time in five places | `is_committed()`, a constant, `get_creation_time()` |

Left as it is: `archive` is one library of over 40 files, with both the gateway's client and the node's storage.

## The changes since 0.2.0

The changes to `src` from `a2a2ce7` to `e6e733a` were read for defects: closely in `archive`, `camera`, `gateway/radio`,
the mesh's queue and prices, `runtime` and the test bed's placement and affinity, and once through in `fountain` and
`media`. Those to `planning`, the command line and the fault campaign were not read. The reading found no defect in the
product. The one crash below came from running a fuzz target.

| finding | change |
| --- | --- |
| The simulated disk's `write_at` depended on the order in which two arguments are evaluated. Built with Clang it erased an invalid range, so the segment fuzzer crashed on its empty input. GCC builds were right. | Sequenced |
| The spool fuzzer wrote no pending block and no grant, and changed no file name, although a grant is a name | It does all three. |

| checked | why it holds |
| --- | --- |
| Compaction's thread | A step owns its writer and both descriptors, and the node touches the writer only after the step's future is ready. A step that outlives its node's storage writes to an unlinked file. ThreadSanitizer reported nothing for three archive nodes in `up` that compacted 177 MB under a quota, a pause, a kill and a wipe. |
| Durability order | Sync the chunk file, rename it, sync the directory, index it, and only then remove the segment. `fdatasync` also covers direct writes and the conversion of allocated extents. |
| Error paths | A failed write, rename or index update removes the output and keeps the segment. A failed read is repeated on the node's thread, which alone reports damage. |
| Pending blocks | A grant is durable before the epoch file. Sequence numbers start above every pending file and grant, so no name is used twice. |
| Corking | The write that takes a batch's last byte removes the cork, and a failed write ends the connection. |
| CPU affinity | It is only in the test bed, on one host with at least 32 processes per core, and within the inherited mask. |

Left as they are:

- A blank disk counts as outdated. A camera that gets a new disk, and then reboots before its first handshake, discards
  the first boot's footage, which no archive node can have. The gateway cannot tell that disk from a backup that was
  taken before any handshake. Since changed: such a disk counts as new, because a repeat is better than a loss.
- The [circuit breaker](congestion.md) turns lost video into shed video, which promise 5 does not count. While it is open,
  only keyframes count toward a gap, so `slow_reroute` can hardly occur. `longest_gap_ms` still shows such a gap; see
  [audit.md](audit.md#the-audit-of-030).
- A dropped backfill packet has the bid 0, and lowers the mean surplus of the video that was dropped in the same interval.
  The price then rises more slowly. The effect was not measured.
- Direct writes assume that 4 KiB alignment suffices. A file system that accepts `O_DIRECT` and needs more would fail every
  compaction, and every commit of 1.5 MB or more. None was at hand to try.

## CI

A machine that had built the project for hours hid one failure. GStreamer's pkg-config files require `libunwind.pc`.
Where LLVM's `libunwind-14-dev` is installed, apt accepts it in place of GNU's and that file is absent, so CMake could
not configure the tests. An empty Debian root did not show this either: it appeared from comparing the installed
packages with those of a new machine. The tests now find GStreamer's headers directly.

`clang-tidy-16` matched its checks against every system header, which was most of its time. Version 22 does not:

| file | 16, with check profiling | 22 |
| --- | --- | --- |
| `tests/gateway/failover_test.cpp` | 11.4 s | 3.3 s |
| `src/apps/cli_check.cpp` | 26.6 s | 5.6 s |
| `src/archive/compactor.cpp` | 36.9 s | 7.1 s |

These are user CPU times on a shared host. All 341 files take 27 CPU minutes with 22. Every check of 16 stays on. Of the
45 new ones, 11 reported only intended code or a matter of style, and are off.

## The camera that never found a route

One real-time test once reported `no_route` for its whole run. A link whose random first sequence number was up to 8
behind the receiver's window had its probes taken for reordered frames, and never came up: 1 link in 8,192, whatever
the load. That is very likely the cause, but the failed run's logs were lost. Reading link confirmation, solicitation,
the handshake, port selection and the emulator showed no second way to stall for good.

After the fix, an 8-hop chain was started with 1 to 10 random pauses and kills of up to 3.5 s, all over by 5 s. In 1,912
simulated runs and 52 real-time runs on an overloaded host, a block decoded within 1 s after that every time.

## Version 0.4.0

The changes to `src` and `tests` from `10c5293` to `9901dab` were read for defects, except for `bench` and small parts of
`fountain`. None was found that loses or corrupts footage.

| finding | change |
| --- | --- |
| A relay that suspects both of its next hops in one poll avoids both, because neither is yet a sole link. It then announces an infinite distance before either link is down. A scripted relay with two silent neighbors and 40 packets showed this. | Kept, with a test. Both links have then left several probes of 48 copies unanswered, which two fades almost never do, and a relay that is cut off should stop attracting packets. One ack restores the route. |
| Only the manual said that a removed file shrinks under an open handle. | `posix_file_system.h` says so too. |
| The thread that truncates synced the directory through the descriptor of `sync_directory()`. Linux reports a writeback error once per open file, so it could have consumed one. This was not reproduced. | It opens its own. |

| checked | why it holds |
| --- | --- |
| Readers of a truncated file | `DataFiles` closes its handle before the removal and reads by file number. Compaction releases its segment first. Spool files are below the 64 MiB threshold. Hard links and the targets of symbolic links keep their content. |
| A crash during truncation | The directory is synced before the first step, and a segment is removed only after its chunk file is durable. |
| Refused and short direct writes | The remainder goes through the page cache, and the same `fdatasync` precedes the ack. |
| The decoder | 15,201 random blocks of all four codes ran under AddressSanitizer and UBSan, with random order, symbol sizes and predictions. Half had contradictory ids, sizes and lengths. The 7,033 consistent ones that decoded were exact, and no result exceeded 1.5 times K symbols of capacity. |
| Block extension | It never shortens a block, stays within the GOP and the byte limit, and cannot undo shedding, whose block closes at its first frame. |
| The lateness flag | A 0.3.0 camera ignores the bit. |
| Changed tests | The backfill test keeps each assertion at the new law's prices and adds one. The decoder's capacity bound is unchanged without a prediction. |

Left as they are:

- `PredictsTheBlockSizeDespiteAKeyframe` and one decoder test assert the exact capacity of a vector, which the C++
  standard does not promise.

## Design review of 0.5.0

A model that wrote none of the code reviewed it against the project's style references. It read all of `src/mesh`, the
radio frame and telemetry codecs, and the camera's rate controller, gateway client, live sender and two streams. The rest
of the change since 612a236 (about 21,000 added lines in all) got only searches: includes between modules, clock reads,
unused names, file sizes and duplicates. Steering was not reviewed.

### The four known items

| item | state |
| --- | --- |
| Prefetch hints in 26 files and in `Node` | Gone from `Node` and the mesh. Five simulator files keep theirs, for a [measured 11%](strict-testbed.md#prefetch-hints), and so does the fountain code's kernel. |
| `config` includes `gateway/http` | Fixed. It still includes `archive` and `camera` headers. |
| Comparison codes and switches in production programs | The codes and four switches are deleted. Six switches remain in every radio program, since measured alternatives must stay selectable. |
| The spool's branch for 0.2.0 | Gone. A test opens spool files that 612a236 wrote. |

### Tuning constants

The counts are of `constexpr` values named `k...`, so they include sizes and limits, and omit unnamed literals.

| directory | constants at 612a236 | at 35f0504 | lines at 612a236 | at 35f0504 |
| --- | --- | --- | --- | --- |
| `src/mesh` | 112 | 99 | 2459 | 2710 |
| `src/camera` | 88 | 100 | 2001 | 2802 |

The total has hardly changed. The mesh now has one job per class, but the rebuild left no fewer values to tune.

### What holds

The mesh and camera take time as a parameter, and count and drop bad input. The mesh's queues are bounded. No source file
has over 420 lines. Of 55 new pairs that share six lines, 54 share only a shape, such as a list of constants; the other is
six lines in a benchmark and a test.

### Bugs fixed

Each has a test that failed before its fix.

- An ack replayed 2 to 4 s later passed for a restart of the neighbor, and removed the route. An echo is valid for twice
  as long as a frame's time, and no replay test fell in between.
- One frame, replayed continuously, held the neighbor's clock back. Its packet was delivered twice, and real video stopped.
- When its watcher count fell, a camera was unwatched from the old count's expiry until the next feedback.

### Left

These come from reading, and were not reproduced.

- `Scheduler::get_delay` counts low bids that will only expire, so they raise the price for watched cameras too, and
  block their large repairs.
- `find_highest_sequence` reads neighbors whose link is down. If only such a neighbor has a newer number, the node
  requests none until it forgets that neighbor, after 120 s.
- A forwarded frame or an indirect probe can be replayed for 2 s, which costs airtime.
- Relays drop a packet's extension, so a later field survives only a route of upgraded relays.
- `compute_distance_m` is in `sites/site.h` and `mesh/link_layer.cpp`, and inline in `gateway/peer_monitor.cpp`. It
  belongs beside `Position`.
- `Relay::send_telemetry` resets `Neighbor::sent_count` through a const accessor. `classify_packet` depends on the order
  of `PacketKind`. The camera's switches are declared in `mesh/switches.h`.
- The router, the rate controller and the gateway client each combine price and load cost with weights of their own.
