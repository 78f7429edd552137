# Review of 0.8.0's fixes of the mesh and the camera's sender

By a model that wrote none of it. It covers bugs 29, 35, 109, 217, 245, 246, 249, 261, 267, 271, 282 and 285. The reviewer then wrote the fixes of its finds, which nobody else has reviewed.

## Finds

About 40 scenarios ran in `simulate` on 0.7.0 and on the new code, with 4 to 72 seeds each. Three were regressions, and all are fixed:

| bug | from the fix of | on the real programs |
| --- | --- | --- |
| [301](../bugs/bug-301-gop-heads-displace-watched-camera.md): GOP heads displaced watched cameras | 35 | Reproduced |
| [302](../bugs/bug-302-half-duplex-overload-is-taken-for-fade.md): an overload was taken for a fade | 217 | No verdict |
| [303](../bugs/bug-303-resend-after-gateway-crash-overloads-route.md): resends after a crash caused shedding | 282 | Reproduced |

249 of 250 new campaign seeds passed. The other is a false alarm of `check`, [bug 307](../bugs/bug-307-check-rejects-provisional-epoch-before-reboot.md).

## No find

- **Mixed versions,** on the real programs over five lossy hops of 40 ms: new cameras with relays and gateways of 0.5.0 or 0.7.0, cameras of 0.7.0 in a new mesh, and relays of 0.6.0. Two mixes also ran without link
  retries. A gateway's wired outage froze no picture for over 4 s, and all footage of that and of a relay's outage was saved once. Freezes of 16 s came from the harness, whose bridge changed its MAC address.
- **In `simulate`:** overload and recovery, half-duplex radios with link retries, weather, relay failures, slow and delayed wired links, and three gateways. No run called old video live.
- **A cost of bug 246's fix.** On 12 hops of 30 ms at 10 Mbit/s, 0.76 of the footage was saved 30 s after a long outage, against 0.87 on 0.7.0. Its repair symbols take the backfill's airtime.
- **Not traced.** With a route that stays overloaded, `check` reports `never_saved` for a block or two after a drain of 40 s: in 2 of 6 seeds, and 1 of 6 on 0.7.0.
- **Not tried.** Bugs 261, 267 and 271 were only read and undone, not varied on the real programs.

## Replaced tests

| change | verdict |
| --- | --- |
| `check` does not count a camera node's pause as time to write | Sound. A stopped process cannot write, so it excuses no more than a kill at the pause's start would. Overlapping pauses count once, and the guard test shows both sides. |
| `MeetsTheLiveDeadline…`, `CatchUp.OfALongGop…` | As strict: the same scenarios and limits. |
| `HealedUplinkWithSlowPeer` | Stricter. It also passes at 17 other rates from 5 to 800 kbit/s. |
| `LinkJitter.DelaysVideo…` | Acceptable. Any of eight seeds now satisfies the expected failure, but the floor rose from 0 to a mean of 0.85. |
| The limit of 0.1 shed in `Coding.DecodesInLongFades…` | New. Since bug 302's fix it holds on its 12 seeds, but not on all of 72. |
| Promise 5's "Known miss" | Wider in its wording, for cases that 0.7.0 missed too. |

No scenario file changed. Undoing the fixes of bugs 109, 246, 249, 261, 267, 271, 282 and 285 and the exemption, in one build, made a test of each fail.

**Constants.** None looks chosen for one test's seed. Those of bugs 35, 217 and 282 were judged only on the scenarios that they were meant for, which caused the three regressions.

A model that wrote neither checked two later test changes. `WithoutASubstreamShedsOnlyTheLastSecondsOfALongGop` keeps its assertions, and a new test
covers its former price. The console's test of a wholly slow line now requires no change of gateway, which is stricter.
