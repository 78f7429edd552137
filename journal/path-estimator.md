# One path estimator

## The problem

A design review of 0.8.0 found five deciders of "this path is slow" (`PeerRouter`, `PeerMonitor`, `UplinkMonitor` and both clients), private
backoffs and pause detectors in each, and states in unrelated fields. The two clients' failover rules had diverged, and no shared test covered them.

## Shared measurements

- `PathEstimator` splits a connection's delay into base and queue, and counts an unanswered probe's age. Archive links, both directions of a peer's
  connection, tunnels and subscribers use it, and all of [the uplink's decisions](uplink.md) read it.
- `ExponentialBackoff` replaces the backoffs of `PeerRouter`, `UplinkMonitor` and `GatewaySelector`, and `PauseDetector` the detectors of
  `PeerRouter`, `PeerMonitor` and `GatewaySelector`.
- `GatewayHealth` replaces `SaveLag`, which sent an enum as durations. `ChainState` has left the block's sequence number.
- `tests/client/failover_vectors.json` runs against both clients. The console took the C++ rule for a cut path, which fixed bug 278.

Counts, of lines that are not blank, named constants, `bool` fields and time fields:

| | 0.8.0 | then |
| --- | --- | --- |
| `PeerRouter`, `PeerMonitor`, `UplinkMonitor` | 952; 52; 13; 45 | 1,043; 52; 14; 37 |
| C++ `GatewaySelector` | 465; 20; 4; 21 | 458; 17; 4; 17 |
| The console's selector | 300; 16 | 310; 19 |
| The three classes in `core` | | 96; 2; 0; 13 |
| New: `ViewerBudget`, `ViewerOffload`, `UplinkPricer` | | 387; 28; 3; 11 |

That shared the measurements, but the deciders remained, and the code had grown.

## One decision

Every special case in the deciders guessed whether another path would be better. A measurement makes them needless, since a move to a path that is
proven faster is harmless even if its trigger was false.

- **The sender says that a connection is slow,** with its rate: `Subscriber::make_path_report()`. A viewer gets that as a message, and `PeerRouter` directly.
- **`PathMonitor` decides,** for the C++ client and `PeerRouter`; the console has a translation, and both clients pass `failover_vectors.json`.
  Another path must carry three times that rate in a probe of 100 ms. On a shared line, a probe gets at most twice what one of two connections had.
- **Deleted:** `CapacityTest`, the comparison of lags, and the markers in probes. In both clients: the guesses from late heartbeats, cuts and progress
  reports, the retries that froze video, and the deadlines after a move. Bugs 277 and 363 went with them.

| tried | result |
| --- | --- |
| The queue as a field of `GatewayHeartbeat` | Not built: released clients drop a message with further bytes. |
| The alternative must carry the video's rate | Not built: it refuses a path that is ten times better but not enough, and needs the demand. |
| The gateway's verdict alone | It waits behind the video: about 3 s at 300 kbit/s. A client now also times the reports, and takes the rate from the bytes ahead of one. |
| Timing only the padding | A path that carried 1.6 of 2 Mbit/s measured 0.9. Video that arrives meanwhile now counts. |
| Repeating any slow probe, for TCP's slow start | On a long, slow link, 46 of 60 keyframes were live, not 50. A probe is repeated only if it took a second round trip. |
| Judging at once | After a pause of the host, a viewer left for the gateway that resumed first. An alternative must have been healthy for 300 ms. |

A probe's reply silences the standby on a slow line, which the console took for a failover. A flaky browser test showed that, and an older fault
beside it: a second keyframe of over 8 s ended the connection. The timeout is now at least twice what the last large message took.

## Why `UplinkMonitor` and `PeerMonitor` remain two

Read side by side, they share no rule, and neither chooses between paths, which is what `PathMonitor` decides.

| | `PeerMonitor` | `UplinkMonitor` |
| --- | --- | --- |
| Question | Has another node failed, or is this one cut off? | Is this gateway's link too narrow for its cameras? |
| Input | The time since any message | The growth of the save latency, which includes two disks, and the peers' reports of theirs |
| Time scale | 150 ms to 1 s | 1.5 s, with a hold-down of 30 s to 8 min |
| A sudden step of delay | Is its evidence | Is subtracted, since an outage or a pause causes it |
| Action | Retracts routes, and isolates the gateway | Turns cameras away, or asks `PeerMonitor` for isolation |

What they have in common exists once: `PeerMonitor` alone detects pauses, lists the working peers and holds the isolation, and `UplinkMonitor` gets those as arguments. Their queue delays come from
`PathEstimator`. The nearest overlap is that both time a peer's heartbeats. But one needs the time since their arrival, and the other their age, which a slow link raises while they keep arriving.
`PathMonitor`'s proof, a probe of another path, does not apply to an uplink, which has no alternative. So "one estimator" holds for measuring queues and choosing paths, and not for these two decisions.

## What stands in the way

- **`UplinkMonitor` still decides by itself** that a link saves under half. Cameras can now be
  [turned away](uplink.md) within a second or two, so isolation could become the case of all of them. Its tests script cameras that obey only isolation.
- Tunnels around slow links remain, for viewers that reach one gateway. Deleting them would reopen bug 284.
- A shaper with a burst above the probe's size passes it. That costs one needless move per backoff. No real shaper was tried.
- Against a gateway of 0.8.0, which answers no probe, a client leaves only a silent path, after 3 s.
- The pause detectors of the camera and the mesh do not use `PauseDetector` yet.
