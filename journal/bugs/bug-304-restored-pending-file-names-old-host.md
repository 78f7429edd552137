# Bug 304: a restored pending file named a gateway's old host

- **Found by** a model that tested the fixes of bugs 258 and 274.
- **Symptom.** The whole directory was backed up before a loop, and a gateway moved later. After the restore, its pending file
  still had the old address, to which the loop would have copied its keys.
- **Cause.** The gateway's files came from its host and needed no change, so nothing rewrote the pending file.
- **Fix.** After a restore, `provision` rewrites every listed node's pending file.
- **Test.** `ProvisionTest.ARestoredPendingFileGetsTheCurrentHost`, which failed without the fix.
