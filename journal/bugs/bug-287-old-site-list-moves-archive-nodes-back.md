# Bug 287: a restore with the backup's site list moved the archive back to its old hosts

- **Found by** a model that tested the fixes of bugs 258 and 259.
- **Symptom.** Three archive nodes had moved since the backup. After the restore and the loop, the timeline had 0 of the 5 s
  that were saved after the move, and was `complete`. With a gateway's copy as the backup, an old list also undid a survey.
- **Cause.** The registry has no addresses, so nothing compared them. A camera's view was compared only if a gateway's
  registry was newer than the backup.
- **Fix.** After a restore, `provision` refuses a `wired_address` that no gateway's files have. It compares the views
  whenever it has a gateway's registry.
- **Tests.** `ProvisionTest.RefusesASiteListThatWouldUndoAMoveAfterARestore` and
  `RefusesASiteListThatWouldUndoASurveyWhicheverRegistryIsRestored`. Both failed without the fix.
- **Cost.** An intended move takes a second run, which then also names the old host.
- **Radio addresses.** A gateway knows only its neighbors', so an outdated `address` was applied, and cut that node off. The registry
  now holds them as the file `last-addresses.txt`, which needs no new format version. They are compared if a gateway's copy is
  present; a backup alone is no better evidence than the list. Every new address now gives the gateways a `reload`.
  `RefusesAnOutdatedRadioAddressAfterARestore` failed without this, and `AcceptsARadioAddressThatNoGatewaysCopyContradicts` covers earlier registries.
