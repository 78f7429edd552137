# Bug 356: a move that only the backup had left the node on its old host

- **Found by** a model that tested the fix of bug 287.
- **Symptom.** The workstation was lost between the backup and the loop. The restore accepted the new radio address and refused the old one,
  and the camera then ran on both hosts.
- **Cause.** Radio addresses came from the newest registry, which was the backup.
- **Fix.** They come from the newest copy of a gateway, so a second run names the old host.
- **Test.** `ProvisionTest.NamesTheOldHostOfARadioNodeWhoseMoveOnlyTheBackupHas`, which failed without the fix.
- **Removals.** A `--remove` that only the backup had got no `remove` action. A restore now gives one to each node that the newest
  registry has removed and any gateway's copy has not, at the address in that copy. Such a node is not in the site list, and the action names
  its unit, whose number no other node gets. `RepeatsARemovalThatOnlyTheBackupHas` failed without this, and
  `DoesNotRepeatARemovalThatWasAppliedOrUndone` covers the nodes that must get none.
- **Cost.** If a gateway has missed its action, a removal that was applied is repeated, which changes nothing.
- **Limit.** A copy from 0.7.0 has no addresses, so `provision` then prints the action and writes no file in `pending/`.
- **Open.** If every gateway has applied the removal and the node has not, the restored files are the same as if it had, and lack its address.
  Keeping every removed node's address would make each restore repeat all removals, on hosts that are long gone, so that was not done.
  `ProvisionTest.GivesNoActionForARemovalThatOnlyTheGatewaysHaveApplied` is the expected failure.
