# Bug 158: a link with ordinary loss stayed degraded after its recovery

**Found by** a model that tested the mesh's fixes. Both links of a relay lost their long frames for 4 s, and the longer one
then returned to its usual 35% loss. The camera stayed dark for all 40 s in 2 of 3 runs; on 0.5.0 it was live after 0.9 s.
This was a regression of the fix of [bug 32](bug-032-link-loses-long-frames.md).

**Cause.** A degraded link had to answer four probes in a row, and was tested once per received beacon. At 35% loss in each
direction, that succeeds once in about four minutes. Until then the link counted as no better than the broken one.

**Fix.** The test has its own timer. It needs eight answers, and fails only after eight unanswered probes in a row. It then
repeats 2 s later, as long as the link is up. The script is live after 0.8 to 2.0 s in three runs.

On random maps in virtual time, with 35% loss and changing broken links, a camera was dark after 5 s on 37 of 500 seeds
before, and on 1 of 334 after. That seed was not traced.

**Tests.** `DegradedLinkTest.ALinkWithOrdinaryLossReturnsAfterItsRecovery` failed on all 10 seeds without the fix.
`ALinkThatLosesNearlyAllLongFramesStaysDegraded` passes without it, and guards against a test that is too lenient.

**Cost.** By calculation, a link that stays degraded carries about 30 kbit/s of probes, where it carried 2 kbit/s.
