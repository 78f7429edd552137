# Review of `live` and the stall causes, by recorded load runs

By a model that wrote none of it: bugs 186 and 213. The runs lasted 120 s each and covered all twelve fault profiles, on a busy machine.

## Find

Bug 247, a regression of 186. It explains the failures of "`live` if a stream arrives steadily" in overload with long GOPs. The same
model fixed it, so that fix has had no second check.

No run lost archived footage, delivered a wrong byte or showed a frame over 2 s old without a stall of its client or line.

## Other failed checks

The product:

- Freezes of up to 10.5 s in overload, for a camera without a substream and with a GOP of 5 s (bug 35). `best` also froze for up to 7 s
  while a substream with a GOP of 8 s arrived whole, because it falls back only at a keyframe.
- One freeze of 10.8 s: a gateway was still isolated for its earlier slow uplink when the other's became slow, and stayed so for 6.4 s.
- A gateway listed a camera as `live` for up to 3 s while a slow link to its peer withheld the video or one block.
- In two runs, a substream began with an old cached block, and skipped 0.47 s from before the subscription. `watch` reported no gap.
- Twice, a `lookback` had a hole after a keyframes-only subscription at that gateway. That routing is as in 0.6.0, whose one run had none.
- Once, `watch` said `slow_connection` for under 1 s when a camera and the last gateway lost power within 0.2 s.
- Once, `best` went back by under 5 ms, 3 s after a camera node's restart. Once, it skipped 8 substream frames in a session's first
  0.5 s. Neither cause is established.

The checker:

- It counts undecodable blocks as a steady stream, and fails answers within 0.4 s of a true stall notice.
- After a camera node's restart, `live` follows the early frames, 0.3 to 0.4 s before the first block reaches a viewer.
- It allows 6 s for a source's reconnection, where the manual says 8 s.
- It expects the latest groups at once across a saturated wired link.
- Its raw WebSocket has no timeout of its own, so it misses the stall while a gateway skips to a keyframe after that client's outage.

## Bug 213

Six sources of 1 to 30 frames per second paused or skipped for 0.7 to 3 s, at 10% loss. No notice blamed the radios or the route;
0.6.0 gave 8 such notices, and camera nodes of 0.6.0 with new gateways gave 7, all `radio_loss`, in pauses of up to 1.1 s.

## Replaced tests

`SourceThatPausesIsSilentFromTheFirstNotice` and `SlowSourceThatMissesAFrameIsSilent` are accepted. The old ones asserted the bug: their
camera never reported a pause, so the gateway saw the same input as in a fade. The new ones have the same assertions, and their
camera reports no sooner than a real one. Both fail if the gateway does not wait for that report.

## Undone fixes

The tests in the journal files fail without the gateway's part of 213, without its camera's part, and without the check of 186.
