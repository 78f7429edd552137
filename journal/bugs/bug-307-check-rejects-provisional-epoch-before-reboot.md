# Bug 307: `check` rejected a correct run in which a provisional epoch precedes a reboot

- **Found by** a model that tested the mesh's fixes, in campaign seed 1700043, one of 250.
- **Symptom.** `check` reported a block out of order, and 58 that were not reported missing. In that history every viewer's blocks and every archive node's are in the order of both
  their IDs and their capture, and the viewer that `check` named had a stall notice in time.
- **Cause.** A camera with pending blocks sent five later ones live under a provisional epoch, and lost power. Its next boot archived the pending blocks under a higher epoch.
  `check` compared those numbers with the live ones, although no viewer or archive node gets both.
- **Fix.** A block is *archive-only* if it was pending, no gateway decoded it live or released it, and it was numbered after a later block with a lower number. Viewers must
  report it missing like a block without an epoch. Its number must be in order with every archived and every other archive-only block. Only a history that `check` used to reject can have one.
- **Tests.** `LateEpochs/Campaign.KeepsThePromises/1700043`. `ArchiveOnlyBlockTest.*` and `CheckerTest.ArchiveOnlyBlockMustBeReportedMissing` remove each condition in turn, and expect a violation.
- **Cost.** None; the product is unchanged.
