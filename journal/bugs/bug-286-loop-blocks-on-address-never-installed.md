# Bug 286: the apply loop waited for an old host that had never existed

- **Found by** a model that tested the fix of bug 258, which caused it.
- **Symptom.** Before the first loop, the operator added an archive node and then filled in `wired_address`. The loop
  installed neither gateway and only the new archive node, since it could not remove the others from their default addresses.
- **Cause.** A second change turned a pending `install` into `restart`, after which the node counted as installed.
- **Fix.** The file keeps `install` until the loop confirms it. `provision` still reports the restart.
- **Test.** `test_does_not_contact_such_an_address_after_several_changes`, which failed without the fix.
  `ProvisionTest.ARevocationIsListedUntilEachNodeIsConfirmed` now expects `install` in such a file, with the same revocation.
- **Later.** The loop records where it starts a node, so an unconfirmed start is stopped too (bug 258).
