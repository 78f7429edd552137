# Bug 124: a WebSocket client on a slow line got no picture

Found by a model that tested the clients.

**Symptom.** On lines of 700 and 300 kbit/s, `ridgeline watch --video` of a camera of 1.5 Mbit/s wrote 0 frames in 30 s. At
300 kbit/s it blamed `gateway_failover`.

**Cause.** The gateway's window was never below 128 KiB, which is 1.5 s at 700 kbit/s. After a drop it resumed only with a
complete keyframe block, which is 500 ms old and has 500 ms of other frames. So every keyframe arrived too late. Also,
`best` did not request the substream, and the client counted only whole messages as input.

**Fix.** `WindowFloor` times one message at a time. If that takes 600 ms more than the round trip, the minimum window
becomes what the line carries in 400 ms. On such a line no backlog counts as a burst, and a stream resumes with the early
frame of a keyframe. `watch --stream best` falls back to the substream, and any progress counts as input.

The gateway's part, in virtual time at 700 kbit/s with keyframes of 90 kB:

| change | live keyframes |
| --- | --- |
| None, or the smaller window alone | None in 55 s |
| And resuming with the early frame | Up to 9.2 s apart |
| And no allowance for bursts | Up to 3.7 s apart; 5.8 s at 450 kbit/s, where a keyframe takes 1.6 s |

On the real programs, `best` now gives 392 and 376 frames in 30 s, and `main` 169 and 5. At 300 kbit/s `main` is reported as
`slow_connection` nearly throughout; I did not trace how much of that the keyframes' size makes unavoidable.

**Tests.** `Rates/SlowLine.*`, `OverloadPolicyTest`, `SlowLineTest`.

**Cost.** A viewer that was paused for over 600 ms counts as slow until a larger message is acknowledged promptly.
