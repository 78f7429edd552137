# Review of fleet management and the fire loop

By a model that wrote neither, on a busy machine. It read the code, and then ran the programs in network namespaces: 6 to 9 hosts on links without loss, with
`soak_s` of 2 to 15 and `revert_timeout_s` of 12 to 60. Each case ran once unless a count is given. Its own fixes have had no independent review.

## Found and fixed

| fault | reproduction | fix |
| --- | --- | --- |
| A branch was stranded, and `apply` exited with 0 | Move a relay's only link toward the gateway, while it runs or is dark; or replace its removed neighbor by a new id. The old neighbor dropped it first, and it asked only that one for a ticket. | By the author: a holder sends a silent neighbor its ticket and its own address. All three cases then recovered. |
| A branch was stranded | Two rotations, with one relay that cannot write its data directory. It served only the tickets of its stored files. | It serves those of the newest authentic files from memory. 3 of 3 runs then passed with a timeout of 60 s. |
| A relay was stranded | A confirmed release that hangs at a later start. Only a trial had the watchdog. | Every start of a release has it, so the installed program runs after three. The gateway then offers the release once more, so the node stays up only after nine timeouts: about 45 minutes by default. |
| A cancelled release reached every node | `--cancel` while one gateway is down. A cancellation had serial 0, so that gateway led on its return. | A cancellation has the next serial. |
| A wrong position and start time | A detection whose picture was 22 h old joined another camera's current alarm, which then had a position "within 319 m" and a start of the day before. Only the times of receipt were compared. | Capture times are compared too. |
| A faulty detector could block a real alarm (noted by the author) | 500 unconfirmed alarms | A camera without an alarm can always raise one, and alarms no longer count against a dispatcher's reports. |

The last fix changed `FloodOfOneCameraLeavesRoomForTheOthers`, which expected the refusal of a camera's first alarm. It now expects that of a second one.

Fixed later: [440 to 443](../bugs/bugs-440-to-443-apply.md). With `revert_timeout_s = 12`, two healthy nodes behind the unwritable relay reverted; a path can take 30 s to return.

## Tried without a find

**Stranding.**

- Two rotations, the second a revocation, with three dark nodes, one beside the gateway. All returned within 25 s, and the revoked node got no key.
- A management directory that was deleted after those rotations, a truncated image on disk, and damaged slot files.
- 60 kills of random relays, camera nodes and gateways during rotations with restarts, while `apply` itself was killed and repeated; 58 kills during releases. The next command
  brought every node up to date. The kills were at random times, not at each step.
- A truncated relay, a camera program named as a relay, and a good relay with a truncated camera program. Each halted, and the first stayed halted across three gateway restarts.
- `--new-mesh-key`, and a `data_directory` that cannot be made, which also stopped the gateway until it was corrected.

**Commands without the key.** None was accepted.

- A gateway whose `management_secret` was the mesh key, or another node's management key, got no answer.
- The 15 datagrams that a relay received during a restart, replayed three times, caused no second one.
- Nodes refused an older `fleet.bin` and `release.bin`, and both with another signing key.
- A viewer's token got 403 from 11 endpoints of operators and detectors, and no token got 401.
- The tunnel reached only the camera's port: a `Host` header, an absolute URL, `CONNECT`, and `host` and `port` fields gave a second server no request.

**The fire loop.**

- Bearings of two fixed cameras, across north, agreed with a separate calculation to 0.01°, and their crossing to 1 m.
- A confirmation, with its gateway killed at once, got its hold and its signed webhook from the other, after two refusals by the receiver. The incident, its hold and a link's
  revocation outlasted both gateways' disks. A confirmation won over a dismissal at a gateway that was cut off.
- Links refused other cameras, other times, a shortened or spliced token, the rest of the API, and any use after expiry. A gateway that was cut off served a revoked link for 61 s.
- A dark camera's picture had its true capture time on a link, and status 503 on the incident. A mask let a larger plume through.
- Markup, NUL and escape sequences stayed text in the API and on the command line.
- In the demo, each stop's picture had that stop's pose. The patrol stayed on a confirmed fire, and resumed once that was contained.

Not tried: a browser (the console's code was only searched for HTML sinks), terrain, the YOLO adapter, an ONVIF patrol, systemd, a power loss that drops unsynced writes, and more than 9 hosts.
