# The control channel, and the design of fleet management

## The problem

A trial as a new operator used a 12-hop chain with perfect static IP routes. Video stayed live at 20% loss per link. SSH logged in 5 of 6 times
at 5% (median 13 s), copied 0 bytes of 4.8 MB in 120 s, and never connected at 10%. Yet every change needed SSH: a key rotation was 7,209
actions, one dark relay blocked it, and a hung camera and a mistyped RTSP path both showed only `camera_silent`.

Built: the channel, keys, `node log` and `node restart` ([manual](../docs/management.md)). Of "Not built", all but the hardware and the power [came later](desired-state.md), with changes.

## Decisions

The rejected options were weighed on paper, and not measured.

**Finding a relay.** Only a camera's statuses recorded a route.

| option | verdict |
| --- | --- |
| Telemetry records its route | 3 bytes per hop on every report, and it changes the timing of every seeded run |
| The gateway computes a path from telemetry's links | A relay's first report has no links, and later ones at most four |
| Flooded discovery | 2,400 broadcasts a call |
| Reverse paths, learned from packets that pass anyway | Chosen: no frame changes while idle. It costs a hash table entry for each node behind a relay. |

A request names its next hop as a route of one relay, so it reuses feedback's forwarding and its detour through a common neighbor. The price:
a relay that restarts or dies on a path hides the relays behind it until their next telemetry, up to 30 s. Hence the timeout of 40 s.

**Priority.** A class strictly below live video would starve behind a standing queue, which is when an operator needs the channel. Management packets
instead count as 400 ms younger. The window of four segments bounds a call's rate.

**Transport.** The gateway drives everything, and the node has no timer. Links already retry, so end-to-end retransmission is rare and can be plain.

**Replays.** A stored counter needs a disk, which relays lack, and gateways that agree on it. UTC is unknown on relays. So a call starts with a round trip that
fetches the node's boot id and clock, as steering does with its expiry. The call table refuses new calls when it is full rather than evict one, since
an evicted call could be replayed.

**Keys.** Deriving them from `wired_key` needed no new secret, but archive nodes hold that key, and `--new-wired-key` would have changed 2,400 nodes' files.
So the registry (version 3) has a secret of its own, which only gateways get. An older registry receives one on its next `provision`.

**Restart.** The process executes itself again, because an exit strands a node without a supervisor. It first checks its files, since a node that cannot start
cannot be reached. The reply may be lost with the old boot; the new boot's answer to the retransmission then confirms the restart.

## Measurements

In the simulator, in virtual time and while video runs. Each node echoes the request, so a size applies in both directions. These are single runs.

| map | calls at once | size | until the last answer |
| --- | --- | --- | --- |
| 12 hops, 20% loss each | The camera node | 10 B; 20 KB | 0.27 s; 2.9 s |
| The same | All 12 nodes | 20 KB | 3.2 s |
| The same with two cameras, two other seeds | All 13 | 10 B; 3 KB | 0.36 and 0.74 s; 1.0 and 0.88 s |
| One camera, just after a restart of the gateway and a relay | All 12 | 20 KB | 30.1 s |
| 4 hops at 4 Mbit/s, overloaded by 6 cameras | All | 3 KB; 20 KB | 12.3 s; 27.2 s (on the earlier router) |
| 80 relays, at each of two gateways | All 86 | 3 KB | 0.38 and 0.39 s |
| The valley, seed 77, at one gateway | All 2,400 | 10 B | 3.2 s, all answered |

The valley's run with 3 KB was stopped by a limit on wall time. The effect of calls on video was not measured. With the real programs under `up`,
over 12 hops at 20% and on a loaded machine, six commands took 0.36 to 0.60 s each; `node log` showed the status 404 of a mistyped RTSP path.

**A wrong guess.** The first reverse paths followed the last packet, and ignored only the return of that same packet. On the map of 80 relays, the calls of the second gateway
then took 30.3 s, one telemetry interval. Two replies that cross on a link make its ends point at each other, which would explain that. Preferring the least hop count within 2 s gave 0.39 s, but the
router changed in the same step, so the cause is inferred. The rule makes loops rare, not impossible: the hop limit ends such a packet, and the next telemetry the loop.

## Not built

**Desired state (`apply`).** `provision` already writes each node's files. Gateways get all of them, by hash, with the registry's serial. A node reports the hash
of its running files in `NodeInfo`, and the gateway that receives its telemetry reconciles: no queue of commands exists, so a dark node catches up when it returns. `Stage(files)`
writes a second directory and runs the check; `Activate(hash, timeout)` switches a symbolic link, and reloads or restarts. The node switches back unless `Confirm(hash)`
arrives in time, which proves a round trip. The trial marker is on disk, so a crash reverts too. Relays need a state directory for this. Refuse a lower serial.

**Key rotation** is three such states: accept, send, drop. A dark node returns with a mesh key that its neighbors refuse. They need a rate-limited rejoin frame
outside the mesh key, which carries only management packets of a listed neighbor; the gateway authenticates them, and refuses removed nodes. Add a generation
per node to the key derivation, so that one key can be replaced, and keep the previous secret until every node has confirmed.

**Camera reboot and tunnel.** Both need a `Pending` reply, since handlers now run synchronously. A tunnel is a pair of byte streams with offsets, to the configured camera's
address only. At 4 KB per round trip and 64 calls per 40 s, it needs a long-lived call with a larger window, not a call for each chunk.

**Releases.** A manifest (version, architecture, size, chunk hashes) is signed with an Ed25519 key that no gateway holds. Neighbors advertise the manifest that they have, and pull
missing chunks from one neighbor in the backfill class, so a node receives about one copy; the fountain code helps only where a broadcast serves several neighbors. The channel carries
only `Activate` and `Confirm`. RAUC and SWUpdate (from general knowledge; neither was tried) install whole system images with a boot loader's slots. That suits camera nodes
with FFmpeg, through an install hook. A relay is one static file of 2.3 MB, for which two directories, a link and a launcher that counts failed starts are less to trust than either.
Waves must leave each camera a route, which the plan's graph can check; a rollout halts when canaries revert.

**Hardware.** arm64 builds unchanged. armhf needs a payload hash without `__uint128_t`, and two casts.

**Power.** Read the charge from a file or a command, forecast the hours left from the last days' slope, and add a term for it to the radio's price. In a model of three days of
smoke, the gateways' neighbors went flat first, and 27% stayed viewable at a median charge of 40%. Reserve mode is desired state too, which watching overrides.

## What stands in the way, and next steps

1. Measure the effect on video, test in network namespaces, and fuzz the channel's parsers. Scenarios have no management events yet, so `simulate` runs unmanaged nodes.
2. A relay whose neighbor restarts could send telemetry early, which would shorten the 30 s. That changes frames on the air.
3. The log is in memory, so it does not explain a crash. The console has no buttons for the two operations.
4. A client that loses its gateway during a restart repeats it at the next one. A request id in `RestartRequest` cannot prevent that without a disk.
5. Then `apply`, on which rotation, releases and reserve mode all build.
