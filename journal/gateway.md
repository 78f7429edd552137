# Serving viewers: gaps, slow readers and failover

## Problem

Promises 1 and 2 must hold at the viewer while gateways die, hang and resume, and while some viewers read at a tenth
of the rate they subscribe to. A hung gateway must be left within about 500 ms, and a slow reader must not mistake its
own link for one.

The figures below come from the setup of `SlowViewer.KeepsGettingLiveKeyframesAndDelaysNoOne`, changing one constant or
condition at a time: 16 cameras at 1.5 Mbit/s, 109 KB keyframe blocks, a 2.4 Mbit/s link, 15 s of virtual time. The link
can carry 41 keyframe blocks. The runs are deterministic, and used a stub for the archive nodes.

## Slow readers

| sender | live blocks | of which keyframes | mean age |
| --- | --- | --- | --- |
| no window: write everything to the socket | 9 | 0 | 1.40 s |
| 512 KiB minimum window, which is like trusting the socket buffers | 9 | 0 | 1.40 s |
| 128 KiB minimum window, queue delay 1,800 ms | 7 | 0 | 1.48 s |
| **128 KiB minimum window, queue delay 600 ms** | 41 | 38 | 1.34 s |
| 128 KiB minimum window, queue delay 300 ms | 39 | 39 | 1.05 s |

Both bounds are needed. A FIFO that expires blocks just before the deadline sends each so late that the client must
discard it: the link is full and nothing is shown. 300 ms is slightly better for the slow reader. 600 ms was kept, by
reasoning and not by measurement, because the same limit applies to the burst that a fast client gets when it primes or
replays 400 cameras, and a drop there costs a whole GOP.

Known limit: the sender does not predict arrival times. On a link that needs more than about 0.6 s for one keyframe
block, most blocks arrive late and are reported missing.

## Telling a hung gateway from a slow link

| rule | failovers of the slow reader | its live blocks |
| --- | --- | --- |
| fail over after 300 ms of silence | 49 | 0 |
| **the same, if a standby gateway cannot reach the active one either** | 0 | 41 |

One keyframe block occupies that link for 360 ms, and heartbeats queue behind it. The bare timeout also failed over when
the whole host stopped for 900 ms. A timeout adapted to the measured rate was not built, since it has no measurement
during the first priming burst, when it is needed most. The standby costs 20 small messages a second. With it, the tests
leave a paused or partitioned gateway within 400 ms, and lose no block of a camera on the surviving gateway.

A first version counted a viewer's own pause as the gateway's silence, redialed, and blamed the gap on a failover.

## Decisions made by reasoning

- **The client derives missing ranges from its cursor.** Ranges sent by a gateway die with its connection, so the client
  would need the same logic anyway. The gateway only supplies causes.
- **The sender converts times to the receiver's clock.** Any client heartbeat is a `ClockBound` sample, so there is no
  handshake, and a browser computes an age with one subtraction.
- **The client decides what is priming.** A gateway cannot: after a delayed or repeated Subscribe, its cache holds blocks
  captured during the subscription, which must be delivered or reported. `min_age` proves which ones are older.
- **Subscribe at every peer** (until [0.5.0](wired-scale.md)). Tracking each camera's gateway would lose the first blocks after each move. The cost is
  one small message per peer when a gateway's interest in a camera changes.
- **A failover looks back only to the last block received.** Always asking for 2 s would make a restarted gateway fetch 2
  to 4 s of all 400 streams from its peer, ahead of live blocks.

## A partition between two gateways

Two gateways that lost only their link to each other each served just their own cameras, and after 5 s called the others
`no_route`, which was false. The options were compared by reasoning, and only the last was built.

| option | why not |
| --- | --- |
| The higher-numbered gateway yields its cameras | It cannot tell a partition from a dead peer. It halves the funnel's capacity for a fault that touches no radio. |
| Clients subscribe at both gateways | Every client needs that logic, and a player on `live.ts` cannot have it. |
| **Tunnel through an archive node; a gateway that reaches no majority yields** | Chosen. It is about 200 lines, and carries demand, pins and epochs too. |

In the end-to-end test a 7 s partition now costs no block and no failover. The tunnel opens after 150 ms of silence, ahead
of the retraction at 300 ms. Two details matter: replacing a connection must not count as the peer's failure, and the
direct connection is closed only after the peer has answered through the tunnel, or its close would look like a crash.

With 1 s of archive silence as the evidence for a minority, the longest gap was 1.6 s. With 600 ms it is within 1.5 s.

## Causes in overload

60 cameras at a load factor of 1.2, with the notices of one recording viewer over 7 s:

| | `congestion` | `radio_loss` | `slow_connection` |
| --- | --- | --- | --- |
| before | 318 | 104 | 62 |
| after | 329 | 4 | 0 |

Shed blocks had the right cause all along. The wrong ones were stalls while an admitted keyframe sat in a queue, and
blocks so late that the viewer's own deadline fired before the gateway's stall timeout. Three changes, measured only
together: remember congestion for 5 s, send the notice ahead of the viewer's deadline, and release no block that the
viewer would discard. The figures are for a lead of 200 ms, which made 1 s blocks on a slow route stall between blocks;
it is now 100 ms.

## Pins

A change counter lost a pin that was set on a gateway that had just restarted or was partitioned, since its peer's
counter was higher. The version now starts from UTC. A pin also waited up to 50 ms for the next heartbeat, and a crash in
that time lost it; it is now sent at once.

A single gateway lost its pins at every restart. A file would give gateways a data directory, and a record in the archive
would add a mutable value to a store of immutable blocks. Instead the camera echoes its pin, in three spare flag bits, so
the state stays soft and costs no airtime. A restored pin has the lowest version, so any operator's change overrides it.

## Memory

A gateway's PSS was 291 MiB in the valley because the recording viewers make it cache all 400 cameras, from the last
keyframe older than 2 s: 3 s on average, or 215 MiB. Failover needs only the blocks that are still live, and priming only
the last GOP. Keeping the longer of those two is about 1.8 s. With one gateway and 400 cameras, PSS fell from 349 to
192 MiB; the first figure is from an overloaded host, and the decoder's allocations changed in between.

## CPU

`gateway_bench` runs one second of 400 cameras and 1,000 polls, without sockets, decoding or the archive. One run on a
shared 32-core host: 1.4 ms with no viewer, 6.2 ms with 60 x 16 tiles, 67 ms with 600 x 16. The logic thus takes under
1% of a core, and the 2-core budget goes to the kernel and the radio side.

Through real sockets, with `measure_load.py` and 60 viewers on an idle host, one run each:

| | protocol thread, 400 cameras | all threads | protocol thread, 800 cameras | on time, 800 cameras |
| --- | --- | --- | --- | --- |
| one thread for everything but HTTP | 0.67 | 1.14 | 0.99 | 0.866 |
| a decoder thread | 0.50 | 1.14 | 0.77 | 0.9999 |
| and a wired thread, with a new mesh and emulator | 0.43 | 1.30 | 0.63 | 1.0000 |

The second variant also carried 1,000 cameras (0.88 cores, 0.9999 on time). The decoder thread is not sharded, since it
takes 0.22 cores per 400 cameras and the protocol thread 0.2 on top of a fixed 0.2. It never wakes the protocol thread,
which is awake every millisecond anyway; a wake-up per batch would shrink the radio's batches. The next step would be to
verify frame MACs there too. At 1,000 viewers and 12 HTTP threads the host was overloaded, with the protocol thread at 0.70.

## Thousands of cameras

### Problem

The target is 3,000 cameras on 8 cores: 4.5 Gbit/s in about 470,000 frames a second, and three times that to the archive.
The recorded limit was 700, but it was the host's. `up` gives each camera a process, and 1,000 of them overloaded it.

`camera_load_bench` replaces that script. It runs the real gateway and archive programs, and the product's cameras and 96
relays on a few threads, over loopback UDP. Viewers compare every block with what was captured, and 960 cameras send early
frames. With it, the unchanged gateway carried 1,200 cameras, and lost half of the blocks of 2,000.

### Changes

2,000 cameras and one archive node, three alternating runs, on 32 shared cores. Each row adds to the one before.

| variant | on time | cores of the busiest threads |
| --- | --- | --- |
| one protocol and one decoder thread | 0.48, 0.57, 0.62 | protocol 0.95 to 1.00, decoder 0.81 to 0.86 |
| 16 shards on 4 threads, 1 GiB for them, and no search for the camera of each symbol | 0.50, 0.73, 0.59 | protocol 0.88 to 1.00 |
| a radio thread | 0.73 with 40% waiting for a core, 1, 1 | radio 0.97 to 0.98, protocol 0.49 to 0.50 |
| it reads for up to 4 ms between polls, instead of 64 frames | 1, 1, 1 | radio 0.86 to 0.90 |
| NH in the payload digest (one run, with 24% waiting) | 1 | radio 0.73 |

With 3,000 cameras on 8 cores of an idle host and three archive nodes, all blocks were on time in three runs of three, on 5.95
to 6.14 cores. The radio thread, at 0.89 to 0.94, is the next limit.

- **Shards** gained nothing by themselves, since the protocol thread was full too. A batch gets one task per 128 symbols, so
  that a small gateway pays for one wake-up, as before. The old 256 MiB was a limit of its own: 1,000 cameras hold 114 MB.
- **The radio thread** sits behind `CameraReceiver`, whose methods already returned nothing. So the gateway's logic is
  unchanged, and `simulate` omits only the queue. Sharding the mesh by neighbor was rejected by reasoning: the pacer, the
  route sequence and a camera's packets all span neighbors.
- **The radio thread's utilization misleads.** It acks each neighbor once per read, so it fills its spare time with acks:
  0.66 cores at 1,200 cameras. Longer reads cut its polls from 83,000 to 18,000 in a run.
- **The digest** was a third of the saturated radio thread. For 1,344 bytes, SipHash takes 640 ns, in libsodium or inlined,
  because each round waits for the last. libsodium's Poly1305 also takes 640 ns, and NH with a final SipHash 130. The
  thread's cost per frame fell from about 2.0 to 1.6 µs. Eight frames at once in AVX-512 would have kept the format, but
  needed batches through every layer.
- **TLS** to three archive nodes took 0.78 of the one wired thread at 1,200 cameras. With a thread for each, it takes 0.32
  of each. Loopback connections are not encrypted, so earlier measurements on one host had missed this limit.

A small gateway pays for the threads. With 400 cameras it took 1.20, 1.12 and 1.20 cores instead of 1.10, 1.04 and 1.05,
and 16 MiB more. Its protocol thread, which limits the viewers, fell from 0.40 to 0.16 cores.

ThreadSanitizer reported nothing in this benchmark with reloads, or in `up` with a pause, a kill and a radio failure.

### Not kept

- Sixteen inline shards in `simulate` only changed the order of sweeps, and with it every seed's outcome. It has one.
- `MIMALLOC_ALLOW_DECOMMIT=0` cut the decoders from 1.20 to 0.98 cores, for 230 MiB more. They are not the limit.
- The archive's checksum is 11% of the protocol thread, which is half idle. It was not moved to the shards.

## Watcher counts

A camera took the largest count that any gateway reported, and a peer's subscription counted as at most one watcher. So 50
players of `live.ts` at another gateway ranked below two dispatchers. A sum at the camera would count some twice, and miss
the gateways that it has no route to. Each subscribing gateway now tells the source how many it serves.
