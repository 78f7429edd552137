# Bug 149: a repeated PLAY breaks a session for good

**Found by** a model that reviewed the fixes of RTSP ingest and wrote none of them. A mock camera that took 1.5 s for its
first frame started a second stream at the repeated PLAY. 15 of 250 frames were live, against 250 with 0.5.0.

**Cause.** The fixes of bugs 83 and 86 repeat PLAY, and assumed that it is harmless.

**Fix.** If a session's first damage follows within 10 s of its first repeated PLAY, the node reconnects, and the next
session repeats none. The script then has 250 of 250 frames live. Probes are suspended for one session only, so that
unrelated damage does not bring those bugs back for good.

**Test.** `RepeatedPlayTest.ReplacesASessionThatARepeatedPlayHasDamaged`.

**Cost.** Such a camera needs two connections to start. With another mock that lost 35 frames at 15 a second.
