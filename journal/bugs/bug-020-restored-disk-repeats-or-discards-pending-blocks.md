# A restored camera disk archived its pending blocks twice, or discarded them

- **Found by** the fault campaign, and reproduced by a model that tested the camera node.
- **Symptom.** 16 duplicates among 75 blocks, and a step back of 18 s. With an epoch on the disk, the blocks were deleted instead,
  whether or not the archive had them.
- **Cause.** The disk does not recall the grant that numbered its pending blocks, and the camera guessed from the epochs alone.
- **Fix.** It asks. A status can request the first archived block from an ID on. `PendingVerifier` walks the epochs after the disk's
  own, and recognizes the lost grant by a block's boot ID, or by sequence numbers that a later boot left free. The blocks then get
  their original IDs and dates, so the archive keeps each once. They wait for this lookup, across reboots too; live video and other
  backfill do not. Gateways no longer set the flag that made cameras discard.
- **Rejected on paper.** Dropping duplicates at the gateway, which would file the rest of the blocks after later footage. A fixed
  epoch for pending blocks, under which two boots from one backup would use the same IDs.
- **Tests.** `UnrecalledBootTest`, where the forgotten boot has backfilled none, some or all of the blocks, and
  `SpoolTest.HoldsThePendingBlocksOfEarlierBootsAcrossRebootsUntilTheyAreVerified`. Two assertions that required the discarding were
  replaced.
- **Cost.** At least one more round trip before earlier boots' pending blocks are backfilled. There is a new empty file in the spool and
  an extension in two messages; 0.5.0 ignores both. After 120 s without an answer from a gateway that can save, as from one of 0.5.0,
  the blocks get the new epoch and may repeat.
