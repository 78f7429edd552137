# Bug 296: a wrong gateway without a majority stopped the saving of cameras on slow routes

- **Found by** a model that tested the fix of bug 283, of which it is a regression.
- **Symptom.** A sole gateway restarted with a wrong clock beside a sole archive node. After 42 minutes, a camera that was 150 ms away
  saved 2 of 25 s, and its spool kept growing. 0.7.0 saved all of it.
- **Cause.** The camera waited 10 s for a precise time, and then ignored it, since drift did not explain it. So the outage never ended,
  and the next feedback began another wait, with provisional dates and no backfill.
- **Fix.** It does not wait for a time that it would ignore.
- **Test.** `OutageEndTest.ImpreciseTimeOfAWrongGatewayDoesNotKeepDatesProvisional`.
- **What failed.** A first test delayed every status, and passed without the fix, because the camera then got no feedback at all.
