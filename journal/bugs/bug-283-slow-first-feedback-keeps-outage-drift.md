# Bug 283: one slow exchange after an outage left the spool with the outage's drift

- **Found by** a model that tested the dates. A variant of bug 23.
- **Symptom.** With a gateway that paused for 3 s, 20 of 20 blocks were 1.73 s late, unmarked.
- **Cause.** The slow sample's range contained the drifted time, so it corrected nothing, but it ended the outage.
- **Fix.** After an outage of over 42 minutes, and for the first final or confirmed time after an unconfirmed one, the camera waits up to
  10 s for a sample that is certain to within 0.5 s. Its dates are provisional meanwhile.
- **Test.** `OutageEndTest.SlowFirstExchangeDoesNotHideTheDrift`. Its first version paused the camera, and passed without the
  fix; it now holds back a status.
- **Cost.** Up to 10 s of video cross the radio twice.
- **If every exchange is slow.** The anchor's tolerance of 0.5 s added to the uncertainty that the 10 s leave (bug 305). With 700 ms each
  way and a drift of 1.15 s, 94 blocks were over 1 s off, unmarked. Now a time outside the range steps if that sum exceeds 1 s. If an error of
  over 1 s remains possible, a date mapping marks the end of the outage as estimated, also across a restart. Neither happens with an
  uncertainty of up to 0.5 s. The cost is that right dates can be marked too.
  `OutageEndTest.CorrectsDriftJustOutsideTheRangeOfSlowExchanges`, `MarksDatesIfTheRangeOfSlowExchangesHidesTheDrift` and
  `MarksOfAnOutageSurviveARestart` failed without this. It was not shown on the real programs.
- **Open.** If one way takes over 1 s, a time inside the range can be over 1 s off, and no exchange can tell. The footage after the outage
  keeps that error, unmarked, since only a backfilled block has room for the mark. The first confirmed time marks nothing either.
  Backfilling all footage while a route is that slow would double its load, and was not tried.
  `OutageEndTest.MisdatesLaterFootageIfEachWayTakesOverASecond` is the expected failure.

## Marks in live blocks

"Only a backfilled block has room for the mark" was wrong. A live block uses those fields only after skipped blocks, so the others carry
the mark, and those few are left to backfill. No format changed. `OffsetBounds` intersects the samples' ranges, widened by 200 ppm, and
blocks are marked while the anchor may be over 1 s from them. A first confirmed time that is so imprecise marks the footage that it dates.
The expected failure became `MarksLaterFootageWhileEachWayTakesOverASecond`, which also checks that the marks end.
