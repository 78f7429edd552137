# Bug 307: `check` rejects a correct run in which a provisional epoch precedes a reboot (open)

- **Found by** a model that tested the mesh's fixes, in campaign seed 1700043, one of 250.
- **Symptom.** `check` reports a block out of order, and blocks that were not reported missing. In that history every viewer's blocks and every archive node's are in the order of both
  their IDs and their capture, and the viewer that `check` names had a stall notice in time.
- **Cause,** by reading. A camera with pending blocks sent five later ones live under a provisional epoch, and lost power. Its next boot archived the pending blocks under a higher epoch.
  `check_numbering` compares those numbers with the live ones, although no viewer or archive node gets both.
- **Versions.** 28 of 30 variants show it, and none on 0.7.0, where that first epoch is final at once. Why it is final there was not traced.
- **Tried.** Nothing: a change to `check` needs an independent review, for which no time remained.
- **Test.** `CampaignScenario.CheckRejectsAProvisionalEpochThatPrecedesAReboot` is the expected failure.
