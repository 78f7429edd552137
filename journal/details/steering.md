# Details from docs/steering.md

These passages stood in [that page](../../docs/steering.md) before it was [shortened](../manual.md). The code has the current constants.

## Setup

Angles and magnification are taken to be linear in the coordinates, so check them against two landmarks. On a device with
several channels, the node steers the one whose stream URI is `video_source`, and otherwise asks for `onvif_profile`. Presets are
stored in the camera; a repeated name gets the preset's token appended. The node logs in with HTTP authentication or a WS-Security token,
whichever the camera accepts. It follows a service to another port of the same host, unless the camera's ports are forwarded.
After rejected logins it waits up to 31 minutes, so that the camera does not lock the account. Restart the node to try sooner.

## Commands

- A command holds the camera for its operator for 30 s, or until `release`. The camera node decides this, so it is true
  across gateways. `release` ends a move, and lets an `aim` or a preset finish.
- A command reaches the camera within 1 s of its sending, or never. The gateway counts the time that a request has waited
  in its host. With `?sent_at=TIME`, by the clock of that gateway's `/status`, it also counts the way there; the console
  sends this.
- A command starts at most once. For an hour, a client may repeat it at any gateway with the same `client` and
  `sequence`. The gateways keep the sequences and the holder in memory, and the camera node on its disk, so restarts
  change neither.
- An angle that `aim` omits stays, or keeps the target of an unfinished `aim`. While the camera turns to a preset, `aim`
  needs a bearing.
- `aim` fails for a bearing beyond the pan range, and for a tilt that the picture cannot show. Otherwise tilt and zoom
  stop at their limits.
- A preset command first looks up its name in the camera. If that uses up the second, it expires with `Retry-After: 0`,
  and a repetition with a new `sequence` within 3 s needs no lookup. The console and `ridgeline steer` repeat it once.
- If the reported pan has not changed since the node started, nor 1 s after a recall (5 s on a slow camera), the node tests the
  sensor once: it pans at 5% speed for up to 1 s, and recalls the preset again. An operator's motion command cancels the test.
- A move stops 1 s after its last command, also while another request to the camera is unanswered. A stop that the busy
  camera refuses is repeated after that request. One that needs a new login waits if several requests are unanswered.
  If the node dies, the camera's own timeout is 2 s.
- Over 12 hops, a simulated camera's picture usually moves [within 400 ms](../results-0.5.0.md) of a click. A real camera's motors
  and encoder add to that.
- After a gap in a watched stream, the camera is asked for a keyframe: at most once in 5 s, and not within 5 s of
  congestion.

## Bearings

- while the camera moves, by its position or its `MoveStatus`, and for at least 1.5 s after a command. The node reads the
  position every 200 ms, so motion that Ridgeline did not command is noticed that late, plus the camera's response time.
  A `MoveStatus` that stays at `MOVING` is ignored from 30 s after the position last changed;
- if the camera reports an error with its position, or a coordinate has not changed since a motion along it. Some cameras have no
  position feedback. At a limit of the camera's own, move the other way;
- if the node has no position from the second before the picture. A camera has such pictures if it takes over 0.75 s to
  answer, or over 0.5 s and serves one request at a time;

- If no pan has been reported after a preset's recall, the node pans briefly, once, to test the sensor.
