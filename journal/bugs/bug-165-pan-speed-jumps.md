# 165: a held arrow made a zoomed-in camera 27 times faster after 8 s

**Found by** a model that tested the steering fixes. The fix of bug 94 caused it; 0.5.0 is right.

**Symptom.** On a camera that answers in 0.3 s, at 30× zoom, the pan velocity jumped from 0.018 to 0.5 during one move.

**Cause.** Renewals every 250 ms leave such a camera no time for GetStatus. The pose expired after 8 s, and the speed was
then scaled for the widest view.

**Fix.** The speed follows the last position that was read, however old.

**Test.** `PtzDriverTest.AMoveKeepsItsSpeedWhileThePoseIsUnknown` (failed without the fix).
