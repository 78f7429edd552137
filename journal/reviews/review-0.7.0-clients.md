# Review of the fixes of clients, live state, backfill and provisioning

By a model that wrote none of it: bugs 173, 175 to 178, 180 to 182, 184, 186, 191, 192, 203, 204 and 214.

## Finds

Bugs 230 to 235 and 244. Three are regressions (230, 231, 235). The same model fixed them, so those fixes have had no second check.

## Tried on the real programs without a find

- The scripts of 175, 176, 180, 181, 203 and 214.
- 177: settings with a byte order mark, CRLF and quotes, restored from a gateway's copy; directories of 0.5.0 and 0.6.0.
- 184: six overloads of 12 s with one watched camera. Backlogs of 10 and 8 MB drained within 60 s.
- 186: ten changes of gateway within an intact GOP of 10 s, by a radio cut or a kill. `live` stayed true.
- 191: `best` returned to the main stream on radios with 0.3 to 0.85 s of delay, and never went back on six slow radios.

173 and 178 were only read and undone. No mix of running versions was tried.

## What remains

- 182: at 800 kbit/s and less, and sometimes at 1,200, `watch` still begins with a gap from block 0, now as `slow_connection`.
- 204: a piece expires with its block's first frame, so a slow reader gets fewer frames. With 1.5 Mbit/s and a large keyframe every
  4 s, it got 113, 683 and 1,165 frames in 50 s at 800, 1,300 and 1,700 kbit/s; 0.6.0 sent 225, 864 and 1,287 (one run each). Whole frames
  still arrived up to 3.2 s old, against 4.3 s.

## Undone fixes

With 173, 178, 180, 181, 182, 184, 186, 191 and 204 undone, the tests that their journal files name failed.

## Replaced tests

| test | verdict |
| --- | --- |
| `PlaysTheSubstreamOnlyWhileTheMainStreamIsAbsent` | As strict: still an exact time, and it fails without 191. The old delay had no margin for skew. |
| `ReturnsToTheMainStreamWhileTheSubstreamDoesNotArrive` | As strict on both sides of the timeout. The old 5 s caused bug 203. |
| `StalledReaderSkipsToFreshVideo` | Stricter: one old frame instead of four. It fails without 204. |
| `LiveVideoIsNotContinuedAfterAPauseOfTheProcess` | Stricter, since the socket is no longer idle first. It fails without the reset, and its counterpart excludes a needless one. |
| `GatewayThatResumesDoesNotBlameTheRouteOfAPeersCamera` | Stricter: the same assertion, which now fails without the fix. |
| The audit's `late` | Stricter: no 0.3 s of tolerance, and a stall excuses only its own duration. Stalls now count from 20 ms, so a busy host can excuse more than 0.3 s. |
| The audit's lost footage | Stricter: a pause is no excuse. |
| The audit's "no picture" self-test | Weaker: a checker that pooled the cameras would have passed. It now keeps the pictures of one camera, and passed with `storage`, seed 3. |
| The audit's commit 2855af6 | As strict: no check changed, and its viewers now leave an isolated gateway as `GatewaySelector` does. |
