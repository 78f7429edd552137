# Bug 156: a gateway's upgrade brings a deleted group back

- **Found by** a model that tested the fix of bug 55, which caused it.
- **Symptom.** Groups were edited while one gateway ran 0.5.0, and again while it was down for its upgrade. A deleted
  group then returned, and a changed one appeared twice.
- **Cause.** 0.5.0 stores a list without its history, so after the upgrade that copy counted as an independent edit.
- **Fix.** The JSON text of a list with a history ends in a newline, which 0.5.0 keeps. A copy with that marker and no
  history yields to a list that is at least as new.
- **Test.** `SharedRecordTest.CopyWhoseHistoryRelease050DroppedUndoesNoLaterEdit`.
- **Cost.** None.
- **Rejected.** Letting the newer version win over every list without a history: it would lose an edit made on 0.5.0.
