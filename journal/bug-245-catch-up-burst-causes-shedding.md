# Bug 245: catching up on a GOP made cameras shed (partly open)

- **Found by** a model that tested the mesh's fixes. [Bug 35's fix](bug-035-long-freezes.md) caused it, and was never released.
- **Symptom.** Without link retries, four cameras of 400 kbit/s without a substream shared radios of 4 Mbit/s. After an outage of 6 s, the
  real programs delivered only 38 to 71% of the video in 5 of 10 runs, and in none of 10 on 0.6.0.
- **Cause.** When the route returned, each camera sent its GOP's skipped blocks at once. In this mode the route's price decides shedding, and cameras resume slowly.
- **Fix.** With limited link retries, a camera catches up only if its next keyframe is at least 3 s away. It then showed in 1 of 10 runs.

| GOP | viewable in `simulate`, mean of 16 seeds: 0.6.0 | before | after |
| --- | --- | --- | --- |
| 2 s | 0.72 | 0.60 | 0.73 |
| 4 s | 0.67 | 0.35 | 0.56 |
| 8 s | 0.51 | 0.22 | 0.22 |

- **Test.** `CatchUp.DoesNotOverloadABusyRouteWithoutLinkRetries`.
- **Open.** A long GOP still catches up. Never doing so gave only 0.31, and on radios of 8 Mbit/s it raised the freezes of over 5 s from 3 to 23. An earlier build
  without catching up gave 0.52, so the wider coding margin of bug 109 probably explains the rest. `CatchUp.OfALongGopOverloadsABusyRouteWithoutLinkRetries`
  is the expected failure.
- **Cost.** Without link retries and with a GOP of 2 s, the picture returns about 1 s later, as on 0.6.0.
