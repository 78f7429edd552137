# Bug 470: a sudden shortage without viewer gateways freezes pictures for over 5 s

Open, but rarer. A gateway's link suddenly carries its cameras' video once, but not a second time for the viewers. `generate_shortage_scenario()` draws such cases.

## Three causes, fixed

Traces of seeds 12000335 and 12000439 showed that too few cameras left, or none. Each change by itself, on the 32 worst of 153 seeds without viewer gateways:

| change | runs with `slow_reroute` | mean longest freeze, ms | viewable |
| --- | --- | --- | --- |
| None | 6 | 3,755 | 0.877 |
| The link's rate is the mean since the delay began. The mean of the last second still held the earlier rate: 4.65 for 2.7 Mbit/s, so 6 cameras left instead of 12. | 3 | 3,181 | 0.901 |
| An estimate can be corrected after 1 s, not 5 s. | 4 | 3,416 | 0.887 |
| Cameras leave above 85% of the watchable rate, as for any other capacity. At 100%, headers and substreams had no room. | 5 | 3,692 | 0.886 |
| **These three** | 1 | 2,907 | 0.913 |
| Not kept: a queue of the archive counts for 1 s | 5 | 3,674 | 0.878 |
| That and the three | 1 | 2,853 | 0.912 |

On 112 fresh seeds without viewer gateways, from 60000 to 60299, runs with `slow_reroute` fell from 5 to 2, and the longest freeze from 8.5 to 6.0 s. The mean rose from 0.964 to 0.970 viewable, and a run
moves 2.5 cameras instead of 2.1. 13 runs gained over 0.005, and two lost: 60027 (0.987 to 0.948) and 60140 (0.851 to 0.835), which now fails with 5.6 s instead of 4.4.
Earlier, counting a limit on the viewers as evidence that they share the link with the archive did not help.

Tests: `WatchableRate*`, and `NarrowUplinks.SuddenShortageWithoutViewerGatewaysKeepsEveryPromise`.

## What stands in the way

- **A long GOP** (309, 12200179 and 12200225: 4.8 s, and freezes of 5.0 to 7.0 s). The camera leaves within 2.3 s, but the three blocks that were queued at the old gateway never reach the viewer.
  One is a keyframe, and the camera has no reason to send another.
- **Cameras that stay** (60140 and 60286, with GOPs of 2 s). Their blocks arrive 2 to 4 s old, or not at all, for two or three GOPs. Why they stay was not traced. A peer's window of 128 KiB takes 0.65 s of such a link of 1.6 Mbit/s, and cannot shrink.
- In those two runs and in 12000439 before the fix, some blocks that a gateway had decoded were reported as `radio_loss`. That was not traced either.

It has no expected-failure test, because an unrelated change to the mesh's acks was once enough to make a failing seed pass.
