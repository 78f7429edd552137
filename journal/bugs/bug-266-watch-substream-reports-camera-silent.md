# Bug 266: `watch --stream substream` called a healthy camera silent

- **Found by** a model that checked a record of clients' requests.
- **Symptom.** With a substream GOP of 10 s, the state was `camera_silent` until the next keyframe.
- **Cause.** No gateway reports the substream's absence while the main stream arrives, so the client assumed that cause.
- **Fix.** For a subscription's first 15 s without live media, it assumes `waiting_for_keyframe`.
- **Test.** `Delivery.SubstreamThatHasNotStartedWaitsForAKeyframeBeforeItIsSilent`, which failed without the fix.
- **Cost.** A dead substream is named 13 s later.
