# Bug 144: a gateway's outdated copy of the registry swaps two cameras

- **Found by** a model that tested the fix of bug 70.
- **Symptom.** One gateway was unreachable while two cameras were added. A restore with that gateway's files gave each
  camera the other's number, without a warning.
- **Cause.** Any one copy counted as current, and turned off the refusal of unknown cameras.
- **Fix.** The refusal holds until every gateway's copy is present, and the procedure copies them all.
- **Test.** `ProvisionTest.RefusesUnknownCamerasAfterARestoreUnlessEveryGatewaysCopyIsPresent`.
- **Cost.** While a gateway is down, new cameras need a second run after a restore.
