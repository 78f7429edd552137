# Bug 308: a brief cut left a viewer on a slow gateway for 30 s

- **Found by** a model that recorded load runs. The fixes of [bugs 277](bug-277-client-returns-to-bad-path.md) and 278 caused it.
- **Symptom.** After a cut of 1.2 s, `watch` moved to a gateway with a path of 300 kbit/s, and got 25% of the frames for 30 s. 0.7.0 got all.
- **Cause.** Nothing ended the avoidance of the first gateway early.
- **Fix.** That of [bug 311](bug-311-avoided-gateway-overloads-other-path.md). The script got all frames from 5 s after the cut on.
- **Open.** Only video shows that the other path is slow, so the picture still froze for 4.8 s, against 0.5 s in 0.7.0. Nothing was tried against that.
- **Test.** `SlowPaths.ViewerReturnsFromASlowPathAfterABriefCutOfTheFastOne`, with an expected failure for the freeze.
