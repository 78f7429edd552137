# Bug 109: tests that were relaxed, or pass only on their seed (partly open)

- **Found by** a model that read the journal.
- **Symptom.** The audit allowed `best` to repeat 0.7 s, excused old video after a gateway's pause, and counted shed
  blocks as undecoded. Several scenario tests missed their limits on other seeds.
- **Fix.** The audit has lost both exemptions. It judges promise 4 on the blocks that were sent live; since bug 18's
  fix, its former count from the archive could no longer fail. `KeepsThePromisesWithALongHopDelay` now meets its 99% on
  24 of seeds 1 to 25, through the mesh's fixes; seed 23 gives 98.6%.
- **The send ratio** exceeded 2.6 on 5 of 12 seeds, because a lost confirmation cost the rest of a block's repair symbols. Each is now
  sent twice, and seeds 71 to 94 stayed at or below 2.58.
- **`WiredSide`** has [its own entry](bug-109-slow-return-to-a-gateway.md). The variants of seed 12310 were not measured again. Twelve variants of
  the weather test freeze for at most 3.0 s.
- **The audit** now allows live video 2 s, less only the audit's own stalls, and no longer excuses footage that a paused camera node loses.
  Its self-test no longer depends on one camera. Its load stays 0.12, above which there is no airtime for backfill.
- **Test.** `CodingSeed.KeepsTheSendRatioInLongFades`.

## The spare margin

0.7.0 added 0.2 deviations to cheap blocks, a value with which the two-link test passed. It hardly helped: with fades of 250 ms, nine seeds left 0.80% of the
blocks undecoded without it and 0.72% with it, against a limit of 1%. Those blocks had lost over half of their symbols.

A **reserve** replaces it: half as many deviations again, sent only once the block's confirmation is overdue. It is planned with the block, and no report
requests it.

| two links, fades of 250 ms | undecoded: mean | worst seed | send ratio |
| --- | --- | --- | --- |
| 0.7.0, 9 seeds | 0.60% | 0.78% | 1.82 |
| With [bug 217's](bug-217-fades-on-a-slower-radio.md) more exact loss reports | 0.72% | 0.94% | 1.82 |
| The reserve instead of the margin, 6 seeds, with 1.5 deviations | 0.20% | 0.45% | 1.81 |
| A reserve up to the plan for 30% loss | 0.14% | 0.33% | 1.82 |

The last was dropped, since lost confirmations released it for 2% of the blocks of `overload_no_retry`, which fell to 0.73 viewable. With the kept one it is
at 0.781, against 0.782 on 0.7.0, in one run each.

## Open: `Overload.SpendsSomeMainVideo…`

Its limit of 0.58 viewable lies within the noise of one run. These are 16 variants of `bitrate_spread` on the test's map, with a standard error of 0.005:

| build | mean | below 0.58 |
| --- | --- | --- |
| 0.6.0 | 0.601 | 3 |
| 0.7.0 | 0.611 | 2 |
| With the fixes of bugs 217, 245 and 261 | 0.599 | 3 |
| And `kLateAckDelay` so high that no ack is late | 0.611 | 1 |
| Or 0 | 0.583 | 6 |

So the property holds on average, needs no particular `kLateAckDelay` but a nonzero one, and fails in about one run of six on every version. Other seeds are other maps, which
give 0.43 to 0.88; twelve of them average 0.697 on 0.6.0 and 0.701 on 0.7.0. That shows no regression, so the 0.02 that one run of `overload` lost may be noise too.
The full scenario was not repeated.

Substreams take an eighth of the video's rate here, largely beside main video that is slow but on time. In nine variants, against 0.606:

| change on a saturated route | viewable |
| --- | --- |
| A block is overdue after 1.1 s, not 0.8 s | 0.631, and at least 0.602 |
| Small repairs wait for 1 s | 0.615 |
| The substream is held for 0.5 s | 0.607 |
| A queue of 1 s counts as saturation | 0.606 |

The first also took a quarter-size `overload` from 0.638 to 0.655 on four seeds, but the worst camera's live ratio from 0.9900 to 0.9894, where the target is 0.99.
It leaves the substream only 350 ms, and would trade moving pictures for a test's margin, so none was kept. `Overload.LeavesLessMainVideoViewableOnOtherSeeds`
remains the expected failure.

## The audit's `slow_backfill`

It did not recur in one run of the `field` profile with seed 1. In `simulate`, that scenario has saved as much 40 s after the faults as after 120 s. A host
that is short of CPU time [can cause it](../audit.md), but that is not established for this case.
