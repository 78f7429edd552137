# Details from docs/api.md

These passages stood in [that page](../../docs/api.md) before it was [shortened](../manual.md). The code has the current constants.

## Video

**`live.ts`** delivers nothing older than 2 s. On a slow line it skips ahead, and it resets a connection that has not
acknowledged a frame in time, so reconnect. A gap shows as a step in the timestamps; `ridgeline watch` and the WebSocket also report its cause.
A dark camera's stream stays open and silent. Timestamps need not start at 0, since a camera's viewers share one muxer; `stream=best`, recorders and open GOPs cost one each.
While the [age is unverified](../../docs/video-sources.md#limits), the service name ends in `age unverified`. `Ridgeline-Age-Unverified` says so at the start, and for a snapshot.
Recorders pass `recording=true`, which takes no priority from dispatchers, and completes a late frame instead of resetting. Players add about 1 s, and `ffplay`
without the options above adds 5 s.

**A snapshot** older than `max_age_s` (default 30) is refused, so a smoke detector never analyzes a frozen camera.
It comes from the archive only once the [time is confirmed](../../docs/camera-protocol.md#dates), and not if later footage shows
that the clocks have stepped back. Its age is then at least that by the camera node's monotonic clock, which no step affects. If every
gateway and archive node has been down at once since that node's boot ended, no clock has measured the age, and only `at` gives the picture.
Snapshots do not count as watching, and carry their [pose](../../docs/steering.md#bearings) in `Ridgeline-Pose`.

**An export** covers whole blocks, from a keyframe before `begin`, and every frame of them that decodes. It carries the camera's name and the capture time, and
gaps keep their duration. A new file starts at a change of format that the container cannot hold, a clock step or, in MPEG-TS, a gap over 13 h.
`export.zip` holds every file and a manifest of SHA-256 hashes, gaps and [estimated dates](../../docs/camera-protocol.md#dates).

404 `no_footage` means that the archive has confirmed an empty range, and 503 `unavailable` that too few nodes answered.
Up to 32 MiB, which is estimated for a time-lapse, the headers describe the file, so it omits footage that is backfilled during the download. A later failure
resets the connection. So does a file that differs from its headers, or a split that they did not announce.

## Errors

| status | `error` |
| --- | --- |
| 400 | `bad_request` |
| 401 | `unauthorized` |
| 403 | `forbidden`, `forbidden_origin` |
| 404 | `not_found`, `unknown_camera`, `unknown_hold`, `unknown_node`, `unknown_incident`, `unknown_link`, `no_footage`, `no_substream`, `no_terrain` |
| 405 | `method_not_allowed` |
| 409 | `conflict`, `camera_held`, `superseded`, `not_steerable`, `steering_failed`, `management_disabled`, `node_unreachable`, `operation_unconfirmed`, `operation_failed` |
| 413, 431 | `too_large` |
| 422 | `unsupported_video`, `no_position` |
| 426 | `upgrade_required` |
| 429 | `too_many_logins`, `too_many_connections`, `too_many_detections` |
| 500 | `internal_error` |
| 503 | `unavailable`, `no_picture`, `busy`, `not_ready`, `session_unverified` |
| 504 | `command_expired`, `command_unconfirmed` |

## Security

Send a token as `Authorization: Bearer TOKEN` or `?token=TOKEN`. Command lines and proxy logs show URLs, so give such uses
their own viewer token. A login lasts 24 hours by the [majority's time](../../docs/camera-protocol.md#dates), and is valid at every
gateway. Logout and expiry end the session and its streams everywhere. A changed password does so at each gateway as it
[applies the change](../../docs/deployment.md#accounts). A gateway whose disk is full ends the session too, but answers 503.

A gateway that reaches neither all other gateways nor most archive nodes may have missed a logout. Until it does, earlier
logins get `session_unverified` for an operator's requests, and for all requests if it has started in that state.
After 60 s without most gateways too, it refuses all their requests and closes their streams. Log in again there; give unattended displays a token.

Each gateway appends to `audit-DATE.jsonl` in its `data_directory` who logged in, watched, steered, exported or changed
something, with the hash of each download that the client's host has acknowledged. Repeated viewing is logged once in ten minutes. Nothing deletes these files.
An entry is written before the response. While the disk fails, entries go to the gateway's log, and later to the file.

Of two edits of one version of a user's groups, one gets 409. Edits at gateways that cannot reach each other are merged
once they can; a group that both changed is kept twice.

## Overload

If the load passes 95%, or a quarter of the video is late, the newest streams close. Logged-in users' first 128 streams
are always admitted and never closed, and their others close last, so give the public a token. Beyond 128 streams, a token's video is batched
for 1 ms per 20 streams, up to 100 ms. [Health checks and metrics](../../docs/monitoring.md) answer beyond the connection limits.
Users' first 32 exports start even if tokens have taken all 128.
Exports do not count as live streams, nor does a WebSocket with `archive_only=true`.

## Command line

`ridgeline status`, `watch`, `steer`, `patrol`, `export`, `hold`, [`incident`, `link`](../../docs/incidents.md) and [`node`](../../docs/management.md) take `--json` and `--help`, and fail over between gateways. An
exported FILE appears only once it is whole, with `FILE.manifest.json`. A camera is a number, a site id or a name;
`camera:NUMBER` resolves ambiguity. On a line that is too slow for the main stream, `watch --stream best` requests the
substream, and tries the main stream again after 30 s to 8 min, or sooner if the substream stops or has another codec.
The exit status is 2 for bad input or a refused token, and 1 for other failures.
