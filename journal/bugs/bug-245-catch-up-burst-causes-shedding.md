# Bug 245: catching up on a GOP made cameras shed

- **Found by** a model that tested the mesh's fixes. [Bug 35's fix](bug-035-long-freezes.md) caused it in 0.7.0.
- **Symptom.** Without link retries, four cameras of 400 kbit/s without a substream shared radios of 4 Mbit/s. After an outage of 6 s they
  shed for tens of seconds. With a GOP of 8 s, a boot was enough.
- **Causes.** A confirmation normally cancels most of a block's repair symbols. The catch-up's queue delayed the confirmations, so every block went out
  in full, at 3.5 times its size after a boot, and the queue stayed. Backfill sent the same blocks meanwhile. And the blocks that the outage had cut
  counted as radio loss, which raised the send ratio to 8.
- **Fix.** After a catch-up, backfill pauses for 2 s, and blocks get a margin of one deviation until the queue is gone. The rest of the margin joins
  the [reserve](bug-109-relaxed-tests.md). Reports of blocks from before an outage are ignored. The limit on resuming is per time, not per GOP. As in 0.7.0, a
  camera with limited link retries catches up only if its next keyframe is at least 3 s away.

| viewable in `simulate` | 0.6.0 | 0.7.0 | now |
| --- | --- | --- | --- |
| Outage, GOP of 2 s | 0.70 | 0.69 | 0.74 |
| 4 s | 0.63 | 0.53 | 0.69 |
| 8 s | 0.44 | 0.22 | 0.61 |
| No outage, 8 s | 0.975 | 0.54 | 0.967 |

Each is the mean of 16 to 32 seeds, with a standard error of at most 0.04, and 0.01 in the last column. In the last row, 0.6.0 does not show the
first GOP, which is not measured.

With a GOP of 8 s and the outage, leaving out one part gave 0.51 for the ignored reports, and 0.45 for the narrow margin, with a slower catch-up
instead. Two deviations gave 0.57.

- **What failed.** Narrowing the margin in every long queue broke promise 4 in fades, in 21 of 36 seeds of [bug 217](bug-217-fades-on-a-slower-radio.md).
  Spreading the burst over 1.1 s, or shedding within a GOP, gained nothing.
- **Tests.** `CatchUp.*`.
- **Cost.** On radios of 12 Mbit/s that lose 10% on each hop, the catch-up fails more often: 8 of 32 seeds freeze for over 5 s, against 4 on 0.7.0 and 27 on
  0.6.0. Without the reserve it was 12.
