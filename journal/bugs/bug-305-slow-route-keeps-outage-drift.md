# Bug 305: on a slow route, the wait for a precise time ended with a worse one

- **Found by** a model that tested the fix of bug 283, of which it is a regression.
- **Symptom.** A camera that was 400 ms away gained 1.15 s in an outage. 56 of 56 blocks stayed 1.14 s off, unmarked. 0.7.0 left 0.30 s.
- **Cause.** The first feedback answers a status at once, and is the most precise. The camera discarded it, and after 10 s took one whose
  range was up to 500 ms wider, and contained the drifted time.
- **Fix.** `TimeRefiner` intersects the ranges of the wait's samples.
- **What failed.** One block of 57 was still misdated: dates became final at the timeout, before the next feedback had corrected them.
  They now stay provisional until that feedback, for up to 10 s more.
- **Tests.** `TimeRefinerTest`.
