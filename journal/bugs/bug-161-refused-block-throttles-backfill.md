# A block that the archive refused throttled all backfill

- **Found by** a model that tested the camera node's fixes. A regression from that of bug 17.
- **Symptom.** With two conflicting blocks in the spool, 0.1 s of a later outage of 15 s were saved within 60 s. 0.5.0 saved all.
- **Cause.** Every attempt that was not saved halved the backfill rate, down to 2 kB/s. A block whose ID the archive has with other
  content is never saved, and is retried until the quota removes it.
- **Fix.** Feedback lists the backfilled blocks that are decoded but still unsaved two messages later. They count as carried.
- **Test.** `RadioPathTest.BlockThatTheArchiveRefusesDoesNotThrottleBackfill`.
- **Cost.** A second feedback extension, which 0.5.0 ignores. It is absent while the archive saves promptly.
- **Limit.** A gateway of 0.5.0 reports neither this nor a missing quorum, so an outage of the archive lowers a new camera node's rate
  too: 29 of 96 s were saved after 121 s, where 0.5.0 saved all in 90 s. Upgrade the gateways first.
