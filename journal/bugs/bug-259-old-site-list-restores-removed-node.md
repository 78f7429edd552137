# Bug 259: a restore with the backup's site list gave a stolen relay the new key

- **Found by** a model that tested the operator's procedures.
- **Cause.** Any listed row cleared a node's removal. An old list also undid a camera's survey.
- **Fix.** After a restore, `provision` refuses a list with a removed node. If a gateway's registry is newer than the
  backup, it also refuses another position or view of a camera, and prints the right values.
- **Test.** `ProvisionTest.RefusesASiteListThatWouldUndoARemovalOrASurveyAfterARestore`.
- **Cost.** Such a change, if intended, takes a second run.
