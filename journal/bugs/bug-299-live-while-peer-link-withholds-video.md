# Bug 299: `live` stayed true while a slow link from the peer withheld the video

- **Found by** a model that [recorded load runs](../reviews/review-0.7.0-record.md), as a lead.
- **Symptom.** A gateway listed a camera as `live` while its own viewers had no video. In the test, that lasted for most of a GOP of 10 s.
- **Cause.** It took the verdict of the camera's gateway, which does not cover the link between them.
- **Fix.** A gateway that subscribes to the whole main stream reports `congestion` once the peer has had a later decodable block for 1.5 s and no live picture has
  arrived, as for a broken chain. [Tunnels](bug-284-slow-link-between-gateways.md) remove most such stalls.
- **Test.** `SlowPeerLink.CameraIsNotLiveAtAGatewayWhileItsVideoIsWithheld`, which failed without the fix. It was not reproduced on the real programs again.
- **What failed.** Comparing times instead of block IDs: the peer's reports wait in the same queue, which delayed the verdict by 1 s.
- **Limit.** Without such a subscription, `live` remains the peer's verdict.
