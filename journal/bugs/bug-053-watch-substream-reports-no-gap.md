# Bug 53: watch reported no gap on the substream

**Found by** a model that recorded clients' requests under faults. A gap of 10.5 s gave no event, and the state
`waiting_for_keyframe`.

**Cause.** The command ignored the substream's gaps, and the gateway sent such a subscription no stall notice.

**Fix.** It prints the gaps of the stream that it plays. A subscription to only the substream gets the notice once both
streams have stopped, and the client reports a failed gateway for it too.

**Tests.** `Delivery.SubscriberOfOnlyTheSubstreamLearnsTheCauseOfEachStall`. Only the script checks the printed events.
