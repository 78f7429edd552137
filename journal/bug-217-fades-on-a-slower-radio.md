# Bug 217: long fades on a 5 Mbit/s radio missed promise 4 (partly open)

- **Found by** a model that tested the core. A variant of [bug 36](bug-036-decode-ratio-in-long-fades.md).
- **Symptom.** Without link retries, a 400 kbit/s camera decoded 48 to 85% of its blocks in fades of 250 ms.
- **Cause.** Catching up after a fade took over half of the airtime, so relays expired late video. That counted as loss, and the camera shed.
- **Fix.** Relays keep late video up to 80% utilization, and bug 36's fix keeps it longer. In `simulate`, 12 of 12 seeds decode at least 99.4%,
  against 9 before.
- **Test.** `Coding.DecodesInLongFadesOnARadioWithLittleSpareAirtime`.
- **Open.** The camera still sheds in such fades. The same test holds the expected failure.

## Why the reproduction fails while `simulate` passes

They count different blocks. The script counts all that were captured, and `check` only those that were sent. `simulate` sheds too: 7 to 46%
of the video in 6 of the test's 12 seeds. In `up`, two seeds shed 23 and 31%, and decoded 137 of 137 and 124 of 124 sent blocks.

The symbol headers were traced in four runs of the script, whose own figure was 117 to 152 of 180:

| blocks numbered | on the air | with fewer than K symbols at the gateway | symbol loss | camera's airtime, Mbit/s |
| --- | --- | --- | --- | --- |
| 209 | 117 | 1 | 0.13 | 1.35 |
| 202 | 146 | 0 | 0.10 | 1.02 |
| 207 | 147 | 0 | 0.11 | 1.11 |
| 196 | 140 | 0 | 0.10 | 0.71 |

Every gap has the pattern of shedding: whole GOPs, of which only the refresh keyframe was sent.

**Promise 4 holds for the blocks that are sent:** 549 of 550 got enough symbols. But the shedding is a real defect, since the route has airtime to spare on average. Both
directions are clear for 49% of the time, which leaves about 2.4 Mbit/s. Read as covering every captured block, the promise is still missed.

The backlog of a series of fades raises the route's price, which was sampled at up to 2 s. `RateController::admit_main_frame` takes that for overload once the
load cost has been high for 4 s. An unwatched camera then resumes with a probability of at most 0.22 per GOP, even on an idle route (`kMinPacedPressure`), so one episode
cost up to 14 GOPs. Shed blocks are left to backfill.

**Tried.** Waiting 12 s before shedding raised the share on time by 0.2, but would delay shedding in real overload, so it was not kept.
**Not tried.** Resuming sooner on a route that stays idle. The limit keeps an overloaded route's cameras from resuming together.
