# Review of the mesh's and the uplink's fixes

By a model that wrote none of it. It covers bugs 29, 35, 36, 109, 185, 207, 208, 212 and 217, and the tests that bug 213's fix replaced.

## Tried

- **Uplink, on the real programs.** 21 faults: wired outages of 1 to 13 s, a flapping link, a lost route to the archive, a paused gateway, and paused,
  killed and restarted archive nodes beside a gateway of 0.6.0. None left a gateway isolated 2 s later.
- **Mixed versions, on the real programs.** Three mixes of 0.6.0 and new nodes, one without link retries, each with eight steps of killed and
  restarted relays and gateways. No picture paused for over 2.0 s, and the archive had all footage, once.
- **`simulate` against 0.6.0,** in about 50 conditions of 4 to 24 seeds each. Campaign seeds 950000 to 950149 passed.
  `overload_no_retry` (0.731 to 0.772 viewable) and `valley_no_retry` meet their targets.

## Found

- Bugs [243](../bugs/bug-243-keyframe-backoff-prolongs-freeze.md) and [245](../bugs/bug-245-catch-up-burst-causes-shedding.md), both regressions.
- Bug 217 still shows on the real programs: 81 to 146 of 180 blocks in three runs, against 45 to 104 on 0.6.0.
- Two costs, in `simulate`. With 2 to 50 ms of jitter and relay failures, 0.920 is viewable against 0.948; without bug 35's rarer overdue reports it is 0.948 again.
  Without link retries, late video after an outage of 6 s lowers a busy route's share to 0.68, against 0.74 with the former limit of 50% utilization and 0.71 on 0.6.0.

## Replaced tests

| test | verdict |
| --- | --- |
| Three `LongFreeze.*`, `HeavyJitterTest`, `Coding.ExceedsTheSendRatio…` | As strict: the same limits, timing and workloads, and the same or more seeds. |
| `Coding.MissesTheDecodeRatioInFadesOfOneSecond` | Its replacement ran 8 of the 16 seeds. All 16 are restored, and pass. |
| `decoded` is recorded after the wait for a handshake | Accepted, and now a documented exemption. Such a block never reached viewers before, and `late` still bounds its age. |
| `StallCause.SourceThatPauses…`, `OverloadState.SlowSourceThatMissesAFrameIsSilent` | Accepted. The old ones required the inference that was bug 213. The assertions are unchanged, and a new test pins the real camera's report. Neither covers a camera of 0.6.0 any more. |

No other limit, timing, workload or seed changed in `tests/scenarios` or `tests/mesh`. But `kLateAckDelay` was chosen so that `Overload.SpendsSomeMainVideo…` passes,
as [bug 109](../bugs/bug-109-relaxed-tests.md) says, so that pass is weak evidence.

## Fixes undone

Tests failed without the fixes of bugs 29, 207, 208, 212, 243 and 245. With only `AmbientDelay` undone, 2 of `HeavyJitterTest`'s 5 seeds failed.
