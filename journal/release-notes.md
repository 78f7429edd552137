# Full release notes

The [changelog](../CHANGELOG.md) keeps each release's upgrade steps and main changes. These are the notes as they were released.

## 0.9.0

- The mesh carries more video in heavy rain. A link that loses all long frames is reported as `radio_loss`, not `congestion`.
- [`ridgeline apply`](../docs/management.md#apply) replaces the SSH loop, and changes relays and camera nodes through the mesh. A change that cuts a node off
  reverts, and a dark node holds up no key rotation. [`ridgeline release`](../docs/management.md#releases) rolls out signed programs in waves.
- A node reads [its battery](../docs/management.md#power) from a file or a command, and forecasts its hours left. Routes avoid relays that are running out.
- `ridgeline node` and the map [read a node's log, restart it, or reboot its camera](../docs/management.md#diagnosis) through the mesh. `node tunnel` opens the camera's web page.
- A timeline with over 4,096 holes lists `partial` spans instead of showing holes as footage. An archive node continues after its
  disk is mounted again, and no longer stalls repeatedly on a full XFS or Btrfs disk.
- An archive node can use an SSD and [plain hard disks](../docs/archive.md#disks), and refills a dead one. Reads no longer delay saving, and
  seeks, exports and time-lapses use the disks side by side. A node no longer omits footage from its index if an outage of its disk
  ends during a rebuild.
- A block crosses its gateway's wired link once instead of three times, and viewer gateways, which have no radio, make the
  viewers' copies beyond it. A gateway with a slow link moves viewers to its peers, and then only the cameras that it must, and logs that.
- `watch` and the console leave a slow path only for one that a probe has shown to be three times as fast.
- A node measures the rate of each link and the load of each radio, and sends whole aggregates. `radio.rate_mbit_s` now limits each radio.
- Relays and camera nodes wake every 1 ms while their timers are punctual, and an RTSP frame leaves 5 ms sooner. `protocol.tick_ms = 2`
  restores the earlier tick. A busy or shared host no longer multiplies the mesh's latency.
- Routes avoid slow links and busy radios, and take a longer branch when the shortest is full. Congestion no longer causes beacons.
- In overload, equally watched cameras [take even turns](../docs/camera-protocol.md#rate-allocation), whatever their bitrates. A spool can drain
  faster than its camera's bitrate, a wait for the CPU adds no redundancy, and a block that was late requests a keyframe.
- Replicas go to different hosts. A host with several radios needs no routes, and a link that drops long frames is logged.
- A source without a clock reading shows as "age unverified". Dates from a tie of clocks or a slow route are marked as estimated.
  A position that does not follow a camera's motors gives no bearing, and presets with equal names can be recalled.
- [`--terrain`](../docs/terrain.md) finds obstructed links, unseen ground and sites for relays. The console then shades its map, lists
  the cameras that see a spot, and locates a fire from one camera.
- A smoke detector raises an alarm in every console. [Incidents](../docs/incidents.md) have a position, notes and held footage, reach other
  systems as GeoJSON and webhooks, and reach crews by links without a login. `detector/` runs YOLO models. The demo raises a
  simulated alarm, unless it gets `--no-detector`.
- A steerable camera can [patrol](../docs/steering.md#patrol). The console paints a large map without stalling its video.
- The viewers of a camera's `live.ts` share one muxer. `live.ts` and snapshots say when the age is unverified.
- A gateway that may have missed a logout asks for a new login. The console falls back on a 300 kbit/s line.
- `check-plan` takes rates per link, radios per site and half duplex, and judges load by the capacity limit, which includes headers.
  `ridgeline capacity` finds a scenario's highest viewable load.
- The test bed emulates a rate per link, sectors and shared channels, and uses a site list's `links`. `ridgeline time-budget` shows
  where a run's time went, `check` judges `never_saved` per route, and `simulate` needs under a third of the memory.
- Spools drain on a busy mesh too. Routes of 30 to 60 hops have blocks of 333 ms, and lose less video to the live deadline.
- Cameras even out their gateways' loads before one is full, and leave an overloaded one sooner.

## 0.8.0

### Upgrading from 0.7.0

All stored data stays valid, and earlier versions skip the new wired messages, which they count as malformed. Upgrade one node
at a time: archive nodes, gateways, then the rest.

1. Replace any saved copy of the [loop that applies actions](../docs/deployment.md#6-start-the-nodes). The new one stops a moved
   node on its old host.
2. If a camera node has a systemd unit of your own, remove `ProcSubset=pid` from it.
3. If you have ever repeated an interrupted restore of an archive node, stop that node once and delete its `index.sqlite`.
4. Take a new backup of the archive. An older one loses its holds if it is restored with `cp --no-clobber`.
5. Once the gateways are upgraded, run `provision` and apply its actions. They then know which cameras are steerable, and keep
   every node's addresses for a restore of the workstation. Before a downgrade, delete the lines `steerable = true` from each
   gateway's `node.toml` and every `registry.toml`.
6. For MediaMTX, upgrade the package on its host, and install `mediamtx/` again, writable by MediaMTX's user.

`index.sqlite` becomes version 4 in place, and is rebuilt after a downgrade. Until a node has read its records' directories,
timelines list its footage under `unchecked_dates`. A camera that is dead at the upgrade has no latest snapshot; use `at`.
Footage that a camera node of 0.6.0 or earlier captured before it knew the time, and has not sent, can be marked as estimated.

### Archive and dates

- A large hold no longer makes the quota delete all earlier footage.
- A restore beside newer files keeps the holds of both, and repeating an interrupted restore shows all footage.
- A restore into a node that was stopped with SIGTERM no longer overwrites the footage that followed the backup, or replays the backup's `index.sqlite-wal`.
- A restarted gateway whose clock is tied with others waits up to 60 s for a missing node before it dates footage.
- A repeated release of a hold gives 503 until a quorum has it.
- A removed gateway that still runs no longer keeps the archive unreconciled.
- Footage is saved although a camera's three nearest gateways lack the archive.
- Timelines mark estimated dates: `estimated_dates` in the API, and a color in the console.
- Footage that only a camera host's wall clock or a wrong gateway has dated is marked as estimated.
- A gateway that is cut off no longer keeps cameras on a time that has drifted, or that the others have corrected.
- An outage's drift is also corrected if the first exchange is slow, or if the first gateway back has no majority.
  If every exchange is slow, those of the outage's dates that may be off by over 1 s are marked as estimated.
- A latest snapshot's age is right after a step back of the clocks. If no running node has measured it, the answer is 503.

### Mesh

- A requested substream is sent whatever the encoder's latency, and a camera with over 1 s of latency no longer counts as paused.
- On routes with long link delays, cameras send repair symbols while airtime is spare, and no longer miss 5 to 12% of their live blocks.
- The picture no longer freezes for a whole GOP when a gateway loses its wired link, and seldom does so in overload.
- Heavy rain no longer cuts the throughput of loaded relays.
- A camera no longer sheds the rest of its GOP when its route returns after a short outage.
- Without link retries, cameras no longer shed for long after a boot or an outage, and seldom shed in fades.
- Cameras return to a recovered gateway within 10 s, and to an isolated one within 5 s when its peer's link becomes very slow.

### Gateways and clients

- Viewers and thumbnails find each camera on its side of a wired partition.
- Gateways tunnel through an archive node when their mutual link is slow or lossy, and pass all video at round trips over 400 ms.
- `watch` leaves a slow or lossy path to one gateway, and reports a dead one as `gateway_failover`. The console leaves one that stalls.
- `live` is false while a slow link between gateways withholds the video, and after a lost block at a change of gateway.
- Viewers get a stall notice while a slow link between gateways withholds the video.
- `watch` and the console follow a camera whose only route leads to an isolated gateway.
- After a gap on the wired side, the stream `best` plays the substream until the next main keyframe.
- A gateway on a slow line no longer opens a tunnel at each retransmission.
- Archive nodes carry logouts to a gateway that was down.
- A group edit that was applied no longer gets 409, and a pin from 0.5.0 is stored.
- `hold add` and `hold release` wait for the gateway's warning that a change may still take effect.
- On a slow line, a subscription no longer begins with a gap from block 0.
- A viewer that fails over to a gateway with only keyframe viewers loses no blocks.
- Commands fail over between their requests, and a running `watch` trusts a renewed certificate.
- `watch --stream substream` reports `waiting_for_keyframe` instead of `camera_silent` at its start.
- The console no longer fails at some keyframes of recorded open GOPs, and marks camera states that are outdated.
- The console runs three exports at a time, continues one at the next gateway, and reports a hold that fails after its dialog is closed.
- After a gateway's restart, a dark steerable camera no longer appears with the bearing of pan 0.
- While its lists load, the console no longer reports "Dark cameras: 0" or drops a search. A key typed just after a link acts on the new view.
- In the console, a jump on a slow line no longer plays footage with future dates, and a large export after a failover is offered as a link.

### Video sources and steering

- A byte that a camera inserts into a packet that ends in CR, LF or zero no longer garbles video. A camera that
  writes a lone CR or LF behind only a few slices now loses about four GOPs in each RTSP session.
- An intra refresh that begins at `frame_num` 0 is no longer garbled in snapshots, after a gap, or at an output's start.
- A constant separator behind packets may be one byte, and no longer costs the first GOPs.
- A queue that grows in one session of a camera without sender reports is found by a second session's rate.
- A session that starts with a backlog and has slow timestamps is no longer dated up to 5 s late.
- A Stop no longer waits for a slow request on a camera that needs a new login for each request.
- A password change during a command no longer locks the account of a slow camera that takes WS-Security tokens.
- The list of presets is complete although another one is removed meanwhile.
- A forward step of the dispatcher's clock no longer lets a delayed command start late.

### Operation

- A node with a new address is stopped on its old host, and its peers leave the old address.
- After a restore of the workstation, `provision` refuses an outdated site list or spool quota, and restarts every node.
  It repeats a `remove` that a gateway has not applied. A restore also works for an installation without settings.
- `ArchiveQuorumLost` fires after a power loss too, and not for a gateway that its cameras have left. `CameraFootageLost` fires also if
  the node restarts soon after its report; install `prometheus/` again for that.
- `provision` refuses a second new archive node also while every node has a restart pending.
- MediaMTX's new paths `hls/C3` and `watch/hls/C3` give HLS for H.264 with open GOPs or intra refresh, by transcoding it. There, H.265
  with open GOPs no longer freezes after a gap.
- MediaMTX's HLS page resumes after an outage, and its readers no longer get the last frame before an outage at its end.

## 0.7.0

### Upgrading from 0.6.0

No wire format changes, and all stored data stays valid. Upgrade one node at a time: archive nodes, gateways, then the rest.

1. Run the new `provision` with the installation's `settings.toml`, apply its actions, and back up `registry.toml`, which now
   records the settings. To return to the default settings, use an empty file.
2. Replace any saved copy of the commands that [restore the workstation](../docs/deployment.md#restore-the-workstation).
3. A program that recalls presets must repeat a `command_expired` that has `Retry-After: 0`, with a new `sequence`. Slow cameras
   cause it. The console and `ridgeline steer` do so.

### Archive and dates

- Restoring a node's backup beside newer files neither deletes nor displaces them.
- Raising `retention_days` again copies footage back from the nodes that still have it.
- A quota keeps late backfill until half a quota of footage has arrived after it.
- A flipped bit in the index's write-ahead log is detected, and many bad sectors no longer prolong a start.
- A very long timeline keeps footage that overlaps after a step back of the clock.
- Footage from a boot that ended in an outage, or beside a lone gateway, is dated by a later boot, without the outage's drift.
- A date that could only be estimated is marked in the console's playback and downloads, in export manifests and by `Ridgeline-Dates-Estimated`.
- A camera with a new or restored disk stays live and is archived in order, also beside a gateway whose clock is behind.
- A camera node with a slow disk loses no footage when it is stopped.
- Backfill returns to its full rate after an overload.

### Mesh

- Pictures keep moving after a reroute over slow radios, and when relays are very short of CPU time.
- A camera without a substream no longer freezes for a whole GOP after it or its gateway restarts.
- Keyframes that cannot arrive in time no longer starve other cameras' substreams.
- Jitter no longer throttles a busy link, and a link that recovers with more delay is used again.
- Without link retries, blocks decode through fades of a second, and cameras learn of sudden heavy loss sooner.
- A brief wired outage no longer isolates a healthy gateway, and an isolated one takes cameras while its peers cannot save.

### Video sources

- Constant stray bytes between RTP packets no longer cost video, and a displaced last byte that is a space, a letter or `$` no longer garbles it.
- A queue in one session of a camera without sender reports and RTP-Info is found by a brief second session.
- A queueing camera without sender reports that never answers a repeated PLAY is no longer dated late.
- A session's first frames are dated by the measured rate of slow timestamps. Such a camera starts 4.5 to 12 s later.
- B-frames no longer make dates early, nor cause reconnections and false gaps.

### API and commands

- A snapshot's age is no longer understated after the clocks step back, and a time inside a short gap gets 404.
- An export splits at a clock step of 0.5 to 1 s, rather than listing a gap.
- `live` is false while blocks arrive that cannot be decoded.
- A camera node's quick restart is `no_route`, and a radio fade is not `camera_silent`.
- `best` waits for a running main stream rather than start on a substream of another codec.
- `best` does not go back in time when the substream is dated early. Its substream is up to 0.4 s later.
- On a slow line, `watch --stream best` reaches a substream that has a long GOP or started later.
- On a slow line, a subscription no longer begins with a gap that blames the radio, and `live.ts` drops old frames within a block.
- Other clients cannot use up a viewer's subscriptions to cameras that are not added yet.
- A gateway that was down during the upgrade from 0.5.0 no longer restores a deleted group.

### Console and steering

- Log out also ends the browser's login at a gateway on another host that is down.
- Exports of over 1 GiB are named and checked like smaller ones, unless the browser has neither a service worker nor room for them.
- After the clocks step, Pause, playback and links reach the right footage.
- A pause or step of the computer's clock no longer freezes a "Live" tile, or reports a false gap.
- Next frame is never dropped, and Previous frame crosses gaps in video with B-frames.
- A substream on a slow line says "Slow connection".
- Go to time and the timeline are right around a change of daylight saving time.
- The login form appears if the session ends while its gateway is down.
- A recall on a slow camera no longer turns to a replaced preset, and a slow request no longer delays a Stop.
- Every picture has a pose if the camera answers within 0.75 s and serves several requests at once.
- Cameras that offer Digest but take only tokens, or serve PTZ on another port, can be steered.

### Provisioning

- `provision` refuses lost or outdated settings that would delete footage.
- A backup of the whole output directory no longer passes for the gateways' current files.
- Further changes of archive nodes that would hide footage are refused: during a retirement, or before the last is confirmed.
- Link-local IPv6 addresses, with which no node starts, are refused.

## 0.6.0

### Upgrading from 0.5.0

Footage, holds, spools, site lists and registries stay valid. The radio format is unchanged and mixed versions work, so
nodes are upgraded one at a time. Change neither the placement nor the set of gateways until step 3 is complete.

1. Back up the whole output directory of `provision`. 0.5.0 cannot read the new `registry.toml`.
2. Install the package on each archive node. Its first start verifies and rewrites `index.sqlite`, and needs space for
   one copy of it; 516 MiB took 19 s. Wait until the node is reconciled.
3. Install it on the gateways soon after one another, from the highest number down, and then on the relays and cameras.
   It needs `rsync`. A camera node's fixes need both sides upgraded.
4. Replace any saved copy of the [apply loop](../docs/deployment.md#6-start-the-nodes). Run the new `provision`, apply its
   actions, and back up `registry.toml`. If an added archive node has no cameras, pass `--place-cameras`.
5. Install the new [Prometheus files](../docs/monitoring.md) and `mediamtx/`.
6. If a camera that was live now always shows `source_late`, turn off its RTCP sender reports.

For programs that use the API or the commands:

- `release` ends only a continuous move. To halt an `aim` or a preset, send `stop`.
- An `aim` that the camera cannot reach gives 409, and a pin that cannot be stored 503. Both gave 200.
- `/api/v1/stream` has the new message types 13 and 14. Drop any type that you do not know.
- A conflict such as `camera_held` gives exit status 1, and `check-plan` gives 1 for a plan without an archive node.

### Archive

- `archive_drained` and `reconciled` wait until the footage is copied, in any order of restarts. While gateways and
  archive nodes differ in their placement, gaps are "unavailable", never "no footage".
- A quota deletes the earliest footage first, also on a node that was down.
- An archive node waits out an outage of its whole disk without losing footage, and keeps recording on a small full disk.
- An archive node starts, serves and frees space on a full disk, also with holds. It copies footage back when space
  returns or the quota is raised.
- A full disk waits 30 s before it deletes, also under a quota, and deletes about a tenth at most of a small archive
  too.
- A hold on footage that only one node still has restores three copies, and reads find that footage.
- The archive's index has checksums. A flipped bit or a read error rebuilds it, and an unreadable `holds` file no longer
  keeps the node down.
- A brief read error no longer drops intact footage, and a file with a damaged inode is repaired and no longer stops the
  node.
- The scrub reads every file within 14 days, despite recording and restarts.
- Saving continues during a backlog or exports on a limited wired link.
- An added archive node with coordinates gets its share of the cameras. `provision` refuses to add so many nodes at once
  that footage would be hidden.
- `RidgelineArchiveQuorumLost` fires when some camera cannot be saved, also while a node retires, and not otherwise.
- Both nodes log a handshake that fails on the wired key.

### Camera node

- Backfill continues when a source dies during shedding, over routes with a long delay or a low rate, and on routes that
  stay busy.
- `link_retry_limit = 0` no longer turns off the spool and backfill.
- Cameras leave a gateway that cannot save their footage while another one can.
- A camera node's spool survives a read-only disk, read errors, failed syncs and a failed directory listing.
- A restored or formerly read-only camera disk archives its pending footage once and in order, and discards none.
- A camera node's disk stall no longer freezes live video.
- Spool losses are reported even if the camera node restarts before the outage ends.
- Footage is not archived with the date of a gateway that has neither a majority nor the archive; it is corrected and
  backfilled.
- A queue on a wired link no longer misdates footage, and confirmed time corrects errors from 0.5 s, including an
  outage's drift.
- Gateways store pins and the last epoch in `data_directory`, so a restart undoes no pin and grants no lower epoch. A
  pin that cannot be stored gets 503.
- In overload, a slow source is no longer called `camera_silent` between two frames, and a camera's `live` follows what
  can be shown.
- A gateway that resumes from a pause no longer calls healthy cameras `camera_silent`.
- A camera node whose source is silent is listed as up, and keeps its battery and temperature metrics.

### Mesh

- Cameras leave a gateway whose wired link is too slow for them, instead of oscillating.
- A camera without a substream keeps its picture when other cameras' substreams overload its route.
- Without link retries, 99% of blocks decode on short routes too, and in fades of up to 250 ms.
- Cameras return sooner to a gateway that has recovered.
- Cameras behind a dead relay reroute around a ring or ridge line.
- The mesh recovers from any combination of restarted gateways, relays and cameras.
- Link jitter, a file copy over the radio or clock drift no longer stops a relay's video, and a throttled radio is back
  at its rate within 5 s.
- A replacement host with a camera node and a relay rejoins the mesh.
- Routes avoid a link that works in one direction only, or that loses long frames.
- A relay's slow radio no longer throttles its other radios.
- Without link retries, drops in a radio's short queue no longer raise redundancy.
- Fewer blocks are lost on links with a long or varying delay.
- A standby gateway with only cameras in range no longer reports its radio as down.
- A camera node records while its radio has no address.
- A radio frame is accepted only once.

### Video sources

- Frames that a camera omits, and packets with broken RTSP framing, give a gap instead of garbled pictures, also with
  B-frames and H.265.
- A variable frame rate is no longer taken for damage.
- Ages and dates use a camera's RTP-Info and sender reports, so a stall, a constant delay or a growing queue inside it
  is not shown as live.
- A server's cached GOP is dated correctly, and is never delivered or archived twice.
- Dates are right at low frame rates, without marker bits, after slow starts and rate changes, and for B-frames after a
  connection inside a GOP.
- A camera with slow timestamps and rare sender reports no longer reconnects for ever.
- A late session's backlog is saved while its replacement starts.
- One rejected login costs 2 minutes also with a substream, and a camera that was unreachable is retried within 13 s.
- H.264 open GOPs and intra refresh play without garbled pictures in FFmpeg after a gap.
- Footage with 32 SPS ids, or that starts without parameter sets, can be exported.
- H.265 CRA keyframes are relabeled only after a gap, so HLS starts.
- Cameras play that close the connection after a challenge, refuse TCP in unusual ways, pad aggregates, or count only
  RTCP as activity.
- Cameras play that restart their RTP sequence numbers at a keyframe that starts with SEI.
- The gap after a lost camera connection has the cause `camera_silent`.

### Exports, live outputs and commands

- Exports keep a lead-in of any size, also at both moments of a clock step, and a time-lapse matches its manifest's
  hash.
- An export equals its headers or fails. With `allow_incomplete`, it fails if no archive node answers, instead of ending
  early.
- `snapshot.jpg?at=` returns the keyframe of that moment's GOP, or 404. A dead camera's snapshot keeps its true age
  after a clock step.
- A time-lapse includes footage after a step back of the clock, and the last interval before a gap.
- `stream=best` no longer repeats time, garbles open GOPs or makes players fall behind. Its substream is 0.7 s later.
- Live outputs drop an open GOP's leading pictures after any skip, and their timestamps ignore clock steps.
- `live.ts` resets the connection rather than finish a frame that a pause of the gateway has made too old.
- Logins, the status's `time` and `--last-s` follow the majority's time.
- Downloads and `ridgeline export` finish on slow lines, and a hash is audited only once the client has acknowledged the
  file.
- Exports no longer close live streams, and `ridgeline export` works at the stream limit.
- `ridgeline watch` reports the substream's gaps and their cause, calls a paused player `slow_connection`, falls back to
  the substream on a slow line with `--stream best`, and exits with 2 when its token is refused.
- `hold add` adds one hold across a failover (`request_id`), `steer move` lasts its duration, commands fail over on 429,
  and a conflict such as `camera_held` exits with 1.

### Gateway limits and accounts

- A chunked request can no longer abort a gateway, nor a TOML syntax error a relay. Large JSON bodies no longer block
  requests.
- One viewer token can no longer exhaust a gateway's memory, stall it with subscriptions to unknown cameras, or take
  every export slot from logged-in users.
- A WebSocket that the gateway drops frees its memory, even if its client never reads.
- Vanished clients and abandoned exports free their connections and slots, and a lack of descriptors leaks none.
- Of two simultaneous edits of groups at different gateways one gets 409, and edits made while gateways were apart are
  merged.
- On a full disk a logout ends every session and is stored later. Audit entries are written before the response, and
  survive a full disk or a restart. An unreadable `records.json` no longer stops a gateway.
- A TLS key with a passphrase is refused with a message, and no longer hangs a reload.
- Only failed logins count toward the limit of an address.
- A gateway admits only as many streams as are known to fit, and closes the newest only if its load later passes 95%.
  Logged-in users' first 128 are never refused or closed, also with `http.uplink_mbit_s`.
- A WebSocket client on a line below the camera's bitrate gets live keyframes.
- `live.ts` is audited once in ten minutes, and edits of groups are audited.
- Hold names may have 200 characters of any script, and a site id in a path may contain `%2F`. An invalid WebSocket
  handshake gets a JSON error.

### Steering

- A picture's pose is at rest only while a sample from the last second says so. `MoveStatus`, late motors and paused
  nodes are accounted for, and a gateway drops a pose after 20 s without a report.
- A steering command no longer starts late behind a slow camera or a paused gateway. The new `sent_at` parameter, which
  the console sends, also counts delay in the network.
- A repeated steering command runs once, and the holder stays, across restarts of the camera node and the gateways.
- A zoom no longer undoes an unfinished `aim`, `release` no longer aborts a preset, and an `aim` beyond the pan range
  fails.
- Cameras can be steered that lack Stop, a zoom or UTC time, or that deny one operation. Many commands without `client`
  no longer block steering.
- A camera node requests a keyframe when it drops the rest of a watched GOP. A camera that is made fixed loses its
  `steering` state.
- Locate refuses footage from before a camera was turned or moved; `/sites` gives the time as `realigned_at`.

### Console

- Locate no longer mixes in bearings of an earlier fire, and its bar says when bearings disagree or do not cross.
- Log out ends the browser's windows at every gateway, and the next user inherits no history or settings.
- A link opened while a camera's view is showing is no longer sometimes ignored.
- Turning a camera to a spot also levels it and zooms out, and a camera that looks at the sky no longer counts as facing
  the spot.
- Tiles name the true cause in Low bandwidth mode, for reduced quality and for a past gap. The overview's ages are upper
  bounds, and the map omits nodes that are only behind a cut.
- The console downloads a range that needs several MP4 files as one ZIP file, reports a failed download, and marks an
  incomplete file in its name.
- The recorded time always matches the picture, Previous frame goes back one frame, also across a gap, and a gap shows
  the last picture before it.
- The console says when it cannot list holds, repeats group and hold changes at the next gateway, and ignores a double
  click's second click on another control.
- An open console reloads itself when a gateway is added, and moves to another when its own is removed.
- Clients fail over in 0.3 s after a gateway's removal too, and with gateways listed in any order.
- A tile no longer goes back a few frames when it changes between the main stream and the substream.
- A dark camera stays "No route" when its last gateway fails, and a restarted one is not blamed on radio loss.
- On a phone the picture stays on the screen while steering. "Long: ... Lat: ..." is read by its labels.

### Provisioning

- `registry.toml` (version 2) also holds the accounts, tokens and TLS keys, so its backup restores them. Each gateway
  has a copy, by which an old backup swaps no footage and undoes no revocation.
- An old backup of the whole output directory brings back no revoked account, token or TLS key.
- A needed restart never becomes a reload, and the apply loop keeps an action that changes while it runs. The loop stops
  removed nodes, and reaches IPv6 hosts.
- Adding or removing a gateway darkens no camera, in any order of restarts. The gateways' tunnel works through distant
  archive nodes.
- `provision` announces a new certificate, and clients trust both until it is applied. An interrupted `--new-keys` still
  replaces the TLS keys.
- `check-plan` fails a plan without an archive node, and names cameras without a source. `--check` and `provision`
  refuse settings with which a node cannot start, and a 256th gateway.
- No error quotes a value of a secret file. A quoted password in a site list keeps its spaces.
- HLS through MediaMTX resumes after a camera's outage, and the console fails over to gateways with IPv6 addresses.

### Test bed

- `check` counts only pictures that can be shown against promise 5, ends each exemption with its fault, and reports
  `never_saved`.
- The campaign also draws rings, ridge lines, jitter, wired delay (`wired.delay_ms`), restarts of a site and lasting
  archive faults.

## 0.5.0

### Upgrading from 0.4.0

Site lists, registries, footage and viewer clients stay valid. Radio frames are now version 4, and peer and archive
messages version 2, so live video stops until a camera's whole route is upgraded. Cameras spool meanwhile.

1. Remove `idle_block_ms`, `spare_repair`, `fountain_code`, `link_estimator` and `disabled_adaptation = "block_duration"`
   from `[protocol]`, in the settings and, this once, in the nodes' files.
   Shorten site ids and names to 200 characters.
2. Where a gateway does not run from the systemd unit, set its `data_directory`, for logouts, groups and the audit log.
3. Back up `registry.toml`, and copy the package to every host.
4. Install it on all archive nodes and gateways, then on all relays and cameras at once.
5. Run the new `provision`, and [apply its actions](../docs/deployment.md#6-start-the-nodes). From now on, delete each
   node's file in `pending/` once its action is applied, or a revocation is listed again.
6. Install the new [Prometheus files](../docs/monitoring.md). In dashboards, replace the camera metric `route_price` with
   `route_price_seconds`, the route's queueing delay.
7. Remove `--spread-recorders` from `up` commands.

### Mesh

- Link retries, queues and rate control follow measured rates and delays, not the configured radio rate.
- In overload, pinned cameras and those with more watchers keep full quality first. The others take turns, and high
  bitrates shed first.
- Relays favor links that were just heard, and keep pictures moving in severalfold overload and heavy rain.
- Nodes measure their radio's rate and queue. `radio.rate_mbit_s` is an optional upper limit.
- Relays that are short of CPU time batch their work, and cameras then shed their main streams.
- A silent link is also probed through a common neighbor. Replayed frames are rejected.
- Radio frames can gain fields without a new format version.
- Lost ARP probes no longer stall a radio link.

### Camera node

- Blocks last about 500 ms, and a watched camera's frames reach viewers before their block closes.
- The camera sends its substream while the main stream is shed or lost, and resends blocks after a gateway or route fails.
- Backfill no longer freezes live video at low bitrates, and large keyframes are no longer overtaken.
- Backfill saves a block that a slow route cannot carry within 2 s.
- Footage is dated by the majority of the gateways' and archive nodes' clocks. Run NTP on all of them.
- SIGTERM loses no footage. Spool losses and failed syncs are logged, counted and reported to the gateway.

### Steering

- Operators [pan, tilt and zoom](../docs/steering.md) ONVIF cameras from the console, the API and `ridgeline steer`. The pose
  is archived with the footage. The map turns cameras to a reported spot. The demo's cameras can be steered, and see a fire.

### Video sources

- Video that waited in a camera or its connection keeps its true age and date, and viewers see `source_late`.
- Holes in a source are listed as gaps. Timestamps that run at the wrong rate are corrected.
- A rejected password is retried after minutes, so the camera does not lock the account. Viewers see `login_rejected`.
- More cameras play: slow starts, redirects, odd control URLs, refused keep-alives, stray bytes, renumbered packets, a
  wrong SDP, field pictures, open GOPs and H.264 intra refresh.

### Live streams

- `live.ts`, `watch` and the client library pass on each frame as it arrives, and resume from recovered blocks. Clients of
  0.4.0 still get whole blocks.
- `live.ts?stream=` and `watch --stream` choose `main` (the default), `substream` or `best`. With `recording=true` or
  `--recording`, the camera does not count as watched.
- Clients subscribe to each camera at the gateway that decodes it, and follow it. They should be able to reach every gateway.
- Gateways subscribe only where a camera sends, share popular cameras in groups, and send distant peers fewer heartbeats.
- A gateway receives, decodes and encrypts on separate threads, and so carries more cameras.
- A slow connection drops substreams and keyframes last, and the gateway drops nothing in a backlog's first second.
- A paused source, a low frame rate, a gateway's pause and a slow line are no longer reported as other faults.

### HTTP API and exports

- Exports keep every decodable frame at its capture time, and keep and list gaps of any length.
- Exports carry the camera's name and capture time, come with a manifest of hashes and gaps, and split into several files
  at a codec change or a clock step. New: `export.zip`, `export.json` and `FILE.manifest.json`.
- H.265 in MP4 is `hvc1`, which QuickTime and Safari play. A time-lapse has one picture for each interval.
- Snapshots have square pixels, and find a keyframe that arrived by backfill.
- Logging out ends the session and its streams on every gateway. Gateways store each user's camera groups.
- `ridgeline hold` and `/api/v1/holds` keep an incident's footage beyond retention and quota.
- An audit log records who logged in, watched, steered, exported and pinned.
- An overloaded gateway refuses new streams with 503 and `Retry-After`, and closes the newest beyond 95% load. Set
  `http.uplink_mbit_s` where the network is the limit.
- `/healthz`, `/readyz` and `/metrics` answer beyond the connection limits, `HEAD` too.
- Beyond 128 live streams, video for API tokens is batched for up to 100 ms.
- The default limits are 8,192 connections and 128 exports.

### Archive

- Saving recovers from pauses and bursts on limited links. A rebuild uses the spare capacity, single copies and new footage first.
- `provision --retire` and `--remove` retire an archive node or a gateway. Cameras can be placed on near archive nodes.
- Timelines list holes from 100 ms; beyond 4,096 holes, only the longer ones. Time-lapses and seeks stay right across a clock step.
- The age of the oldest footage is right after a restart.
- A read is complete whenever all of a camera's archive nodes answer.

### Console

- Tiles show each frame as it arrives, resume from recovered blocks, and stay live on the substream, labeled "Reduced
  quality", when the mesh, the connection or the computer cannot carry the main stream.
- "Low bandwidth" shows a wall from substreams. Open GOPs without a B-pyramid play, and a stream that the browser cannot
  start is explained.
- Clicks in two pictures locate a fire, with an uncertainty ellipse and a link.
- Every view works by touch on a phone. Alarms and the words LIVE and STILL are never hidden.
- Groups are stored at the gateways; those in the browser are uploaded at the next login. Login works through any gateway.
- Logging out ends the session in every window, and the next user inherits nothing.
- The player has a frame step, incident holds and evidence exports. Its address follows it, links match a paused
  time-lapse, and a gap closes as soon as it is backfilled.
- More forms of times and coordinates are accepted, and ambiguous or distant ones are questioned. Search ranks exact names first.
- Every replacement of a wall or a group can be undone without losing later work.
- The map shows each node's version, battery and temperature. Search accepts the site list's IDs.
- The map lists bottlenecks with their measured rate and delay. Hardware decoders no longer hold frames back.

### Operations

- `provision --rotate-mesh-key` replaces the mesh key without an outage. Nodes log a key mismatch.
- Every node reports its version, mesh keys, battery and temperature: `ridgeline status`, `/api/v1/nodes`, metrics, alerts.
- `provision` lists a revoked key or account in every run until each node is confirmed, and keeps all unconfirmed actions
  in `pending/`.
- Site ids such as `C3` and `R9` work in commands, the API, metrics, alerts and logs.
- New alerts: a dead relay, footage lost on a camera, reduced quality, disagreeing clocks, an overloaded gateway, a
  lagging archive and a failing audit log. Gateways log each node that goes down.
- Site lists take `video_substream_source`.
- `check-plan` gives the wired bandwidth, warns of cameras that share a name, and uses all cores.
- `provision` writes a MediaMTX configuration for RTSP, HLS and WebRTC.
- A TOML key with thousands of dots is an error, and no longer a crash.

### Test bed

- The report has per-frame latency, live ratios and the longest freeze. `check` judges early frames, recovered blocks,
  substreams, ages and dates, and no longer excuses a camera that sheds everything.
- Nodes no longer learn their radio's true rate or backlog, and a fade loses every frame (`radio.fade_loss = 0.95` was the old model).
- New radio keys: `queue_frames`, `access_overhead_us`, `half_duplex`, `mac_retry_limit`, `configured_rate_factor`, and a range for `hop_delay_ms`.
- New actions: `slow_cpu`, `slow_source` and `throttle_wired`. The campaign draws them all, so its seeds have new scenarios.
- Synthetic cameras and the demo have a substream. The demo restarts a node that is killed.

## 0.4.0

- Latency is lower on long, busy routes: blocks lengthen from a price of 7 instead of 4.6, or when the gateway warns that
  their symbols arrive late. No format changes. **Upgrade** gateways before cameras, since an older gateway does not warn.
- Routes avoid a failed relay after 250 ms instead of 600, and an overloaded mesh spends less airtime on detours.
- Backfill continues up to a price of 8. It used to stop at 6.3, which a long route can reach without any congestion.
- Gateways decode live and reordered symbols faster, and keep about a tenth more memory for recent blocks.
- An archive node frees removed files in steps, so that a disk mounted with `discard` no longer stalls its commits.
  Compaction works on disks whose sectors exceed 4 KiB.

## 0.3.0

- The console locates a broken route in about 5 s, not 30. Its map no longer offers removed cameras for a spot, and takes
  coordinates such as `N 45 01.2 W 119 58.2`.
- A congested relay drops the ends of GOPs instead of part of every block, cameras shed within about 2 s of a sudden
  overload, and they move sooner to an idle gateway. Radio frames have format version 3. **Upgrade:** restart all relays,
  cameras and gateways on the new version together, since versions ignore each other's frames. Cameras spool what they
  capture meanwhile, and backfill it.
- Blocks overtake each other less often, above all on a single path, and the mesh takes less airtime and time.
- The valley's relays take about a sixth less CPU time and a fifth less memory in `up`. `protocol.tick_ms = 1` trades CPU
  time for latency.
- Packets take a detour around a relay whose queue has grown after its neighbors failed.
- A relay or camera could abort when a packet overtook the only other one in its queue.
- With two archive nodes down, cameras no longer stay on a gateway that has lost its wired side.
- A camera whose source is silent leaves a failed gateway, and goes on backfilling.
- Footage that a camera captures without a route now survives further reboots, and is
  [dated as well as its clock allows](../docs/disk-format.md#pending-blocks). The spool has a new kind of file, `.grant`.
- A camera node that pauses for over 5 s keeps its RTSP connection and the frames in it. One gateway with a wrong clock
  no longer pulls a running camera's dates away.
- Video over TLS takes about a third fewer packets. Across hosts, `up` divides relays by load, and `--spread-recorders`
  divides the recording viewers among all gateways.
- Pins survive a restart of all gateways.
- `watch` and `export` refuse a CAMERA that is one camera's id and another's name; they used to take the id silently.
  **Upgrade:** where site names are numbers, write `camera:ID`.
- `check-plan`, `provision` and `ridgeline-camera --check` refuse every RTSP URL, login and fingerprint that the node
  would. A camera that has a login also starts with a file or `synthetic` as its source.
- An archive node compacts on a second thread, reads its segments sequentially, and bypasses the page cache under heavy
  load. It uses up to 128 MiB more memory. Its files are unchanged.

## 0.2.0

- `simulate` takes about a third less CPU time, and `camera_send_ratio` includes backfill. Building needs
  `libmimalloc-dev`, which `./run` installs.
- A browser [console](../docs/console.md), which the demo opens. Building it takes Node.js and npm, which `./run` installs.
- The mesh holds its delivery targets in weather and overload. Radio frames have format version 2. **Upgrade:** restart
  all relays, cameras and gateways on the new version together; versions 1 and 2 ignore each other's frames. Cameras
  spool what they capture meanwhile, and backfill it.
- With `link_retry_limit = 0`, cameras send about a quarter fewer symbols on a valley's routes and half as many on a
  nearly clean one, and more blocks survive long fades. `disabled_adaptation` turns off one adaptation for comparison.
- `ridgeline check-plan` and `ridgeline provision` take a site list to [running nodes](../docs/deployment.md). Their
  `registry.toml` has format version 1. Site lists accept minutes, seconds and hemisphere letters.
- A Debian package with systemd units, and [alert rules](../docs/monitoring.md) for Prometheus.
- An error in a keys file never quotes a secret. **Upgrade:** put a numeric `video_user` or `video_password` in quotes;
  without them, some were silently changed.
- RTSP ingest detects every gap in RTP sequence numbers; one in 65,536 used to pass as a damaged picture. Frames leave
  ingest one frame interval earlier, and H.265 that a camera declares as H.264 is carried. **Upgrade:** redirects and
  MPEG-TS inside RTP are no longer accepted, so configure the final URL of an H.264 or H.265 stream.
- `rtsps://` verifies the camera's certificate. **Upgrade:** for a self-signed one, set
  [`video.certificate_sha256`](../docs/video-sources.md#tls); the node logs the fingerprint.
- A gateway accepts 512 connections per client address. **Upgrade:** behind a reverse proxy, raise
  `http.max_connections_per_address`.
- Time-lapse export: `ridgeline export --time-lapse-s N`, and `time_lapse_s` in the API.
- `watch` and `export` take a camera's name. A revoked camera's footage stays readable through the API. `SIGHUP` loads a
  renewed TLS certificate.
- Gateways that lose only their link to each other [tunnel](../docs/wired-protocol.md#between-wired-nodes) through an archive node, once
  the gateways and archive nodes all run this version. Scenarios gain the action `partition`.
- In overload, viewers see `congestion` and not `radio_loss` or `slow_connection`. A camera whose gateway is unreachable
  stays `gateway_failover` until it moves. The latest change to a pin wins after a restart or a partition.
- A gateway decodes on a thread of its own and caches 40% less video. The fountain code uses GFNI where available.
- A camera syncs its spool, keeps blocks in memory while its disk fails, and spools before its first handshake.
  `video.spool_quota_mib` now counts whole 4 KiB disk blocks.
- An archive node keeps recording on a full disk, and keeps the newest footage when it catches up under a quota.
- The new stall cause `waiting_for_keyframe` names a camera node that has connected in the middle of a GOP. A 0.1.0
  viewer drops that notice and reports `slow_connection`. A subscription's first keyframe overtakes other queued video.
- A crafted routing advertisement no longer hangs a radio node.
- Gateways and archive nodes do wired I/O and TLS on a thread of their own. Across hosts, `up` divides relays and
  cameras by sector and spreads the viewers.

## 0.1.0

The first version:

- Camera, relay, gateway and archive programs, with H.264 and H.265 ingest from RTSP or files.
- An HTTP and WebSocket API, and the `status`, `watch` and `export` commands.
- A test bed: the demo, `up`, `simulate`, `campaign` and `check`.

| format | version |
| --- | --- |
| [Radio frames and their payloads](../docs/radio-protocol.md#frames) | 1 |
| [Camera spool files](../docs/disk-format.md#camera-spool) | 1 |
| [Frame records](../docs/disk-format.md#frame-records) | 1 |
| [Wired transport](../docs/wired-protocol.md#between-wired-nodes) | 1 |
| [Viewer and gateway messages](../docs/wired-protocol.md) | 1 |
| [Archive data files, index and messages](../docs/disk-format.md) | 1 |
| [HTTP API](../docs/api.md) | `/api/v1` |
| [History](../docs/history-and-report.md) | 1 |
