# What confirms a trial, and who has which keys

## The problem

[A review](reviews/review-fleet-and-fire.md) ran `apply` on the programs. A trial proved only that a call was answered, so `apply` exited with 0 after a wrong video source,
a rate of 0.06 Mbit/s, a dropped link or a new port ([440 and 441](bugs/bugs-440-to-443-apply.md)). A gateway that was down blocked a revocation, and a stolen one meant SSH to
every node. Each case in `tests/deployment/apply_faults_test.py` but the last failed on the earlier programs; the last one's option did not exist.

Rejected options were weighed on paper, unless they have a figure.

## The baseline of a trial

| option | verdict |
| --- | --- |
| Withhold every confirmation while any camera that was live is not | One unrelated failure among 2,500 cameras, in a soak of 600 s, would revert a whole wave |
| The leader remembers each node's cameras | `apply` restarts gateways, and a new leader would confirm anything |
| The node checks its own counters | It cannot tell "routed around" from "broken", and a broken release would judge itself |
| The leader sends the node's cameras with the change, and the node stores them with its trial | Chosen: 6 bytes a camera, and the leader still keeps no state |

- **Video** counts after 3 s without a stall, at the earlier quality. A crippled relay passes a picture now and then, so one sample is no proof.
- **Blame.** A camera's status that names its source excuses the relays. Nothing else does: the first silent node of a route could locate a fault, but behind a rate of
  0.001 Mbit/s single calls succeed at random. So an unrelated outage of over 15 to 60 s reverts the nodes on trial on that route.
- **Reloads** are checked only if they drop or move a neighbor that the node has heard, and that is still in the plan. New keys alone are never reverted for lack of video,
  or any dark relay would undo a revocation.
- **A gateway's files have no trial.** `apply` therefore compares the live cameras, and the nodes that lose a link, before and after. That takes 2 s.
- **A new address** is refused without `--ssh`. A ticket's introduction now also replaces a listed neighbor's address, so only the moved node needs SSH.
- `--accept-outage` exists because a deliberate outage, such as a new password before the camera is swapped, could otherwise never be applied.

**Wrong guesses.**

- "The baseline covers every relay." A canary is chosen so that no camera needs it. In a diamond, an idle relay confirmed a release that forwards no video, and could then not revert. Idle relays now
  stay on trial, while later waves go ahead, until one relay has carried video or none is left to try.
- The first version of that took the camera's last proof and its present route as evidence. The proof was from before the camera had moved there.
- "A relay that `status` shows as up was up." A removed relay still counted as up when its row returned, so `apply --ssh` called it lost. Nodes that the leader cannot reach are now left out.
- "15 s without a proof is a failure." A good release on the lossy chain reverted on 2 of 32 runs, because late orders made three outages in a row. The timeout now starts again with each restart on the route, and no trial
  fails while its video arrives. Of 60 runs, half with power losses, all then ended with the release. In two of those with power losses, one node reverted something on the way; that was not traced.

## A stall just before the order

`test_a_video_source_that_sends_nothing_reverts` failed in a loaded run. The test before it had reverted a rate of 0.06 Mbit/s, and its camera went on stalling about once a second for 3 to 7 s. With no proof
in the 3 s before its order, its baseline was empty, and the wrong source was confirmed. That pair of tests reproduced it in 1 of 6 runs, and `apply` then exited with 0. Any stall had that effect.

| option | verdict |
| --- | --- |
| A first wave waits 18 s after a revert | Kept, since it also protects relays. It covers no other stall. |
| Expect a proof from every camera that had a picture | A harmless change would revert on a route that never gives one |
| A camera with a proof in the last 8 s and a picture in the last 3 s must have a proof again | Chosen, for relays too |
| Otherwise a camera node with a picture in the last 15 s must send a picture after its soak | Chosen. A failure of its source since that picture cancels it. |

## Replies behind a crippled relay

`test_a_rate_that_carries_calls_but_no_video_reverts` often reverted because no gateway had called. A reply ranked 400 ms behind its origin and expired at 1.5 s, so a queue that is that long never sent it.

| a reply ranks | runs that ended with "no gateway called" |
| --- | --- |
| 400 ms late, as before | 6 of 7; 2 of 6 before that day's changes to bids |
| From an age of 400 ms, as essential video | 9 of 12. The queue probably is essential video. |
| From 400 ms, as control traffic | 0 of 20, but it passes video that a reply is meant to yield to |
| From 800 ms, as control traffic (chosen) | 0 of 16 |

## Rejoining (415)

Each hop waited for two calls before it had its neighbors' tickets. Sending the files with the first call would have saved a third. Now the leader gives a node the tickets of up to 14 unreachable
nodes behind it, which fit one frame, and each owner passes that frame on. The longest freeze after a dark relay of a chain returns, with 12 hops of 20% loss, on seeds 1 to 8:

| dark relay | before | after | without a rotation |
| --- | --- | --- | --- |
| `relay:0`, beside the camera | 0.5 to 1.2 s | 0 to 0.9 s | 0 to 0.4 s |
| `relay:5` | 3.4 to 7.2 s | 0.1 to 2.7 s | 0 to 0.4 s |
| `relay:10`, beside the gateway | 4.7 to 10.7 s | 0.5 to 1.7 s | 0 to 0.5 s |

## A gateway that misses a rotation (442)

Merely continuing would leave it with the revoked key, and strand the nodes that only it reaches. A ticket over the radio would not come while the revoked node keeps it company.
So a peer with a newer bundle sends it the mesh keys and its neighbors' tickets by wire, sealed with the management secret, which archive nodes lack. Without a peer, it uses the old key until the next `apply`.

## A stolen gateway

The thief had every secret that a node had: the management secret, the mesh key, and each node's files in `fleet.bin`. Keeping the previous secret on the gateways, as first planned, would have sent the new keys under one that he holds.
So each node has a `provisioning_key`, derived from the signing key, and its files and tickets are sealed with it. It had to arrive with this release, the last that needs SSH. A ticket carries the management key too, so the gateways keep no old secret.

| the thief tries | result |
| --- | --- |
| To read or forge files or tickets | He lacks both keys |
| To replay an old ticket | Its serial is lower than that of the new files. Installed files have no serial, and took it in the first design; they now have a `key_epoch`. |
| To keep nodes routed through his gateway | A ticket of a later epoch is taken even with a route |
| To jam, or to call a node that has no new ticket yet | **Possible.** He can restart it, read its log, tunnel to its camera or make it revert. `apply` lists it until it is current. |

The option is `--new-gateway-keys`. `--new-keys` still needs SSH, because it is for a stolen registry: that thief derives every provisioning key, so nothing tells the operator from him. One option for both would have failed silently in that case.

## Adding one camera at 20,000

`bench/planning/add_camera.py` has 120,000 sites. At a load average of about 50 on 32 cores, it took 13.5 and 14.0 s before, and 10.2 and 10.4 s after; a run at 70 took 12.6 s. **On a quiet host it takes 5.7 s** in each of three runs, against a target of 10 s; the earlier version was not timed there.
 The gains are from one profile of each version, in CPU time:

| change | main thread | others |
| --- | --- | --- |
| The registry is parsed while the site list is | −1.9 s | +1.7 s |
| No `stat` of 120,000 absent pending files, twice | −0.7 s | |
| Wired nodes' files are compared and written in parallel | −0.7 s | about +0.7 s |
| Neighbors' addresses come from a vector | | −3.0 s |
| Byte strings are encoded whole | | −0.3 s |
| All, with the noise of the file writes | 8.7 to 5.7 s | 21 to 19 s |

The main thread still loads the site list (1.9 s), writes 270 MB (1.0 s), and places the cameras (0.7 s). The others format (6.8 s) and sign (4.1 s) the files of all nodes, since each has the bundle's serial.
A serial for each node would let a run skip the unchanged ones.

## `fleet_update` on fresh seeds

Single runs at full size. They predate the last wrong guess above and its two fixes, canaries per processor, and that day's other changes to the mesh. The check found no violation, with no restart excused.

| | 7301 | 7302 | target |
| --- | --- | --- | --- |
| A setting that restarts every node | 80 s | 74 s | 120 s |
| The rotation, with its wait for that setting | 112 s | 275 s | 120 s |
| A broken release, until halted and reverted | 51 s | 54 s | 120 s |
| A good release of 5 MiB | 97 s | 94 s | 120 s |
| Unreached; reverted nodes | 0; 20 | 16; 20 | 0; 1 to 50 |
| Viewable; worst 1% live; saved | 0.9909; 0.9968; 1.0000 | 0.9906; 0.9968; 1.0000 | 0.98; 0.97; 0.998 |
| Most bytes received, of the image's size | 1.02 | 1.02 | 1.3 |

**Seed 7302 missed two targets.** The rotation never ended, and 16 nodes lacked their final state. The setting now takes 74 to 80 s, against 65 s before, so the rotation overlaps the broken release's canaries.
A canary with files on trial reverted those too, and files get no second trial. That cause is inferred: the history was not kept, but the chain of `FleetTest`, with a rotation at 28 offsets
from a broken release, left a node behind in 5. A node now declines a release while it has files on trial, which leaves 2 of 28 ([477](bugs/bug-477-canary-reverts-files-behind-it.md)).
**Neither seed was run again with that fix.** A step also waits for a canary that has begun to take it, which may be the 112 s of seed 7301.

## Stricter tests

- The checker no longer counts a restarting or broken node as down, so a rollout that freezes a picture for 5 s is a `slow_reroute`.
- The deployment tests give the gateways `fleet.bin`. Two of them hold a relay at old keys, which now means that it has no `provisioning_key`.
- A token that is revoked during `apply` must get 401 from both real gateways once nothing is pending.

Seed 7302, rerun at f85ef33, met every target: 112.2 s for the longest operation, no unreached node, 20 reverted, 0.991 viewable, and no violation.

## A proof has no lost block (478)

The deployment test ran 48 times with a trace of the leader's samples, and failed once. For seven samples in a row, the picture's age alternated between 1.1 and 1.6 s: one picture arrived each second,
and each kept the camera live until the next. The baseline was right, so the earlier guess of an empty one was wrong for this run.

| option | verdict |
| --- | --- |
| Sample more often | Pictures at intervals under 1 s leave no stall to find |
| Count the blocks that arrive | The leader gets another gateway's pictures only every 0.25 to 20 s |
| Use the camera's `congestion` status | It crosses the crippled relay |
| A longer proof | It slows every wave, and a camera with only keyframes can be live for ever |
| The camera's gateway reports the first block of its present gapless run, and a proof starts again when that changes | Chosen. It uses `SourceState::last_block`, whose sequence was 0, so no format changes. |

Two gaps without a stall or a proof between them count as missing video, or such a trial would neither pass nor fail. A camera's substream is still judged by its stalls alone.
A relay whose camera's source keeps failing for 3 to 10 s, and which passes no video in between, stays on trial.

`apply_settings` with `rate_mbit_s` reproduces it in 0.2 s. These are the runs without a revert, on a chain of two relays with 200 kbit/s of video, no substream, and the change at 20 phases:

| loss; GOP | rate, Mbit/s | before | after |
| --- | --- | --- | --- |
| 20%; 1 s | 0.06 and 0.1 | 0 of 100 each | not run |
| | 0.15 | 1 of 100 | 0 |
| | 0.2 | 13 | 4 |
| | 0.25 | 83 | 56 |
| | 0.3 | 100 | 99 |
| none; 1 s | 0.15 | 3 of 20 | 1 |
| none; 0.5 s | 0.13 | 3 of 20 | 0 |
| | 0.16 | 17 | 0 |
| | 0.2 | 20 | 13 |
| 20%; 1 s, with 800 kbit/s | 0.6 and 0.7 | 1 and 1 of 20 | 0 and **4** |
| 20%; 2 s, on 12 hops | 60, which is harmless | 195 of 200 | 197 |

The deployment test then passed 72 of 72 runs, at a load average above 100. Rates near the video's own remain [550](bugs/bug-550-marginal-rate-is-confirmed.md).
The later column includes the fix of [504](bugs/bug-504-wiped-node-has-revoked-keys.md), which changes the radio's random draws.

`fleet_update` with 320 relays and 60 cameras, on seeds 37, 7301 and 7302: the longest operation took 87, 81 and 88 s before, and 82, 82 and 88 s after. All six runs had no unreached node,
4 reverted ones, 0.991 viewable, and no violation.
