# Bug 181: a gateway that was down during the upgrade brought a deleted group back

- **Found by** a model that tested the fix of bug 156.
- **Symptom.** A group was deleted on 0.5.0 while the other gateway was down. After both had been upgraded and the list
  edited, the group was back, and another appeared twice.
- **Cause.** Each list of 0.5.0 counted as the edit of an independent writer.
- **Fix.** A list of 0.5.0 yields to any list that was edited from a later one, as it would have in 0.5.0.
- **Test.** `SharedRecordTest.ListOfRelease050YieldsToTheSuccessorOfALaterOne`, which failed without the fix.
- **Cost.** None.
