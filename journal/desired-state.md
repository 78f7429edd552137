# Desired state and releases over the mesh

## The problem

With the [control channel](control-channel.md), an operator could read a log, but every change still needed SSH. A key rotation was 7,209 actions, one
dark relay blocked it, and a bad upgrade meant driving to every site. The [manual](../docs/management.md) describes what was built.

## Decisions

The rejected options were weighed on paper, unless they have a figure.

**The gateways get the state as files.** `provision` signs every node's files into `fleet.bin`, which travels with the gateway's own files over SSH.
An upload API would have needed storage, replication and a restore procedure of its own. Every `provision` writes it, because a stale bundle would undo
changes that were made over SSH. For the same reason, gateways get their files first.

**One leader, without a queue.** Files could be reconciled by any gateway, but waves need one planner. The leader derives each step from the bundle and the
nodes' answers, and a node stores its own trial and its last failure. So a dark node or a new leader needs no special case. Across a wired partition, two
leaders plan waves independently.

**Rejoining.**

| option | verdict |
| --- | --- |
| Neighbors relay management packets outside the mesh key, as first designed | Needs forwarding for unauthenticated senders, and a last hop without retries |
| Keep accepting old keys from listed neighbors | A stolen key would still work under any neighbor's name |
| Neighbors hold a ticket for each other: the mesh key, sealed with the owner's management key | Chosen: 62 bytes a neighbor, no gateway in the exchange, and no change to routing |

A rotation keeps its three steps, since tickets alone would cause an outage. Behind a dark relay of a chain, video returned after 18 s for 7 hops at first. It takes about 10 s
since a notification resends a waiting call, and a node answers recent requests as soon as it has tickets. [Tickets for a whole region](trial-health.md#rejoining-415) came later.

**The image.** A receiver pulls one 80 KiB chunk at a time from one neighbor, and names the pieces that it lacks. Link retries are off for these packets, since a
lost ack would bring a duplicate. The worst of 2,400 nodes received 1.02 times the size. Radios are unicast here, so the fountain code would save round trips
and no bytes, and is not used. Each chunk starts with the next one's hash, so the manifest fits one packet and a chunk is passed on at once: 5 MiB reach the valley in 28 s.

**Slots.** RAUC and SWUpdate install whole systems through a boot loader; neither was tried. Here the installed program is the launcher: it counts the start, verifies the
image, sets an alarm and runs the program from memory. So a release that exits, hangs or is no Ridgeline program cannot prevent its revert. Each track's state is one
atomically replaced file. Three starts are allowed, or a solar node's power loss would halt a rollout.

**Waves** are drawn at random, and then lose the relays that the cameras' best remaining paths need. Protecting a spanning tree first would also hold back relays that have substitutes.
Relays are the first canaries, so a release that is broken everywhere costs no picture.

## What failed

- **One round trip is no proof.** In network namespaces, a relay with `rate_mbit_s = 0.001` answered its first call after the restart, was confirmed, and was then
  stranded. Files now soak for at least 10 s after a restart.
- That soak in each of four waves took a setting 87 s, and a rotation waits behind it. Without the soak, the rotation had already missed its target, at 127 s. Proven files now start the next wave
  when the last is back, and the leader's window went from 48 to 128 calls a gateway: 73 s together, on the valley with almost no video.
- Twenty relays that returned with old settings held up the release for 15 s, so waves of the two tracks now soak side by side.
- Every restart erases the reverse paths behind it, which telemetry renews only every 30 s. During a rollout, each node sends 2 bytes every 2 s.
- A row that returned after `--remove` had the stolen node's management key, and the stolen node rejoined with its ticket. A removal now raises the key's generation.
- An independent test stranded a node by moving its only link: the old neighbor dropped it first, and it asked no other for a ticket. A holder now sends a silent neighbor
  its ticket unasked, with its own address.
- That test and an audit also found that a cancelled release returned with a gateway, that a relay with a read-only disk passed on no new tickets, that a confirmed release could hang
  at its start, and that a stolen camera received its new camera key. All are fixed.

## Measurements

`simulate scenarios/fleet_update.toml` takes 56 CPU-minutes. These are single runs of its own seed, without the fixes of the last two items above. [Two other seeds](trial-health.md#fleet_update-on-fresh-seeds) came later.

| | first design | final pacing | target |
| --- | --- | --- | --- |
| A setting that restarts every node | 83 s | 65 s | 120 s |
| The rotation, with its wait for that setting | 127 s | 65 s | 120 s |
| A broken release, until halted and reverted | 58 s | 48 s | 120 s |
| A good release of 5 MiB | 114 s | 89 s | 120 s |
| Unreached; reverted nodes | 0; 8 | 0; 20 | 0; 1 to 50 |
| Viewable; worst 1% live; saved | 0.9903; 0.9968; 1 | 0.9903; 0.9970; 1 | 0.98; 0.97; 0.998 |

The first run also counted 206 `corrupt` early frames. The history did not record the cameras' restarts, so the check did not know why their last substream block was never
closed. It now records them as the fault `restart`, which excuses no loss of saved or captured footage.

The fuzzer `management` ran 270,000 inputs without a failure. Signatures and hashes are real there, so it tests the parsers and the refusals, and not what follows a valid signature.

**Provisioning.** Adding one camera formatted, parsed and wrote every site for every gateway. The sites, the registry's copy and the bundle are now hard links to one file each,
shared tables are formatted once, and radio nodes are compared in parallel. These runs had a load average of 50 to 200 on 32 cores; the earlier figures had two shared cores.

| cameras | before | after, nine runs | CPU time after |
| --- | --- | --- | --- |
| 4,000 | 17 s | 2.1 to 2.9 s | 5 s |
| 20,000 | 287 s | 9.7 to 14.3 s | 23 s, of which 8 are on one thread |

That thread parses the registry (1.7 s) after the site list (1.4 s), and writes a bundle of 200 MB.

## What stands in the way

1. A stolen registry needs SSH to every node; a stolen gateway [no longer does](trial-health.md#a-stolen-gateway).
2. A confirmed change cannot revert, and [an idle relay](bugs/bug-475-idle-relay-is-confirmed.md) has no proof of its own.
3. A release that exits or hangs needs systemd to restart it.
4. Every gateway holds the whole bundle, and the leader scans all nodes ten times a second. Neither was measured beyond 2,400 nodes.
5. `up` has no management events. Releases have since [run under systemd](arm.md#under-systemd).
6. The tunnel moves four segments per round trip. A first visit to a page of 2 MB takes minutes on a long chain.
7. The planner counts a link of any quality as a route.
