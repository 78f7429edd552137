# Bug 32: a link that passed short frames but no video stayed in use

**Found by** a model that tested the mesh. A camera had no picture for 40 s beside a loss-free way around a ring.

**Cause.** Any ack kept a link up, and a route's distance was metres alone.

**Fix.** `LinkHealth` calls a link degraded once it has lost nine tenths of its bytes for 600 ms and 16 acks. It then counts
as 100 km longer. Taking it down was rejected, because a sole link still carries statuses and steering. Each beacon of the
neighbor starts a test with probes of full size, and four answers in a row end the state. Format 4 already skips the
padding. The script's gap is 0.8 s.

**Tests.** `ALinkThatLosesOnlyLongFramesIsAvoidedUntilItRecovers` and `ASoleLinkThatLosesLongFramesStillCarriesShortOnes`.
The second passes without the fix; it guards against the rejected design.

**Cost.** One frame of 1,400 bytes per beacon on a degraded link. Its return takes until the next beacon, 5 s on average.
[Bug 158](bug-158-lossy-link-stays-degraded.md) replaced this test of a degraded link.
