# A wrong gateway without a majority misdated footage

- **Found by** a review of the dates, and reproduced by a model that tested the camera node.
- **Symptom.** 31 of 46 blocks were an hour off, although none reached the archive before the majority was back.
- **Cause.** The gateway queued the blocks with their unconfirmed dates, and the camera's correction applied only to later blocks.
- **Fix.** Until it hears a gateway with a confirmed time or an archive quorum, the camera marks its live blocks as provisional, and
  gateways do not archive them. It stores the correction beside its spool, and backfills them with it.
- **Rejected on paper.** Waiting for a confirmed time alone: one gateway and one archive node whose clocks differ would never save.
- **Test.** `RadioPathTest.FootageIsNotArchivedWithTheTimeOfAGatewayThatHasNeitherAMajorityNorTheArchive`.
- **Cost.** Those blocks cross the radio twice. A new segment type, which a gateway of 0.5.0 skips.
- **Still open.** A boot that ends before any such gateway answers, on a node whose wall clock does not keep running or beside a wrong
  gateway, is misdated without a mark. No node knows that date. A mark needs a field in the block header, and so new versions of
  the archive's records and of every wired format; that was not tried.
