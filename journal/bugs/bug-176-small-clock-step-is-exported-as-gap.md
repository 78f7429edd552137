# Bug 176: an export showed a clock step of 0.5 to 1 s as a gap

- **Found by** a model that checked a record of clients' requests.
- **Symptom.** A step of +0.8 s was listed as a gap although no frame was absent, and one of -0.8 s played at double
  speed, without a mark.
- **Cause.** The fix of bug 23 lowered the camera node's smallest step from 2 s to 0.5 s, and the export still looked
  for steps of 1 s.
- **Fix.** It looks for half the smallest step.
- **Test.** `FootageTimerTest.ReportsTheSmallestStepOfACameraNode`, which failed without the fix.
- **Cost.** None.
