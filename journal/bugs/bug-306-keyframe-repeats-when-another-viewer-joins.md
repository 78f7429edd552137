# Bug 306: a keyframes-only subscriber got blocks twice when another viewer joined

- **Found by** a model that recorded clients' requests. [Bug 285's fix](bug-285-lookback-hole-after-keyframes-only.md) caused it, before its release.
- **Symptom.** A subscriber of keyframes and recovered blocks, at a gateway that does not decode the camera, got its last keyframes again whenever a full viewer opened that camera.
- **Cause.** The gateway discards its cache of keyframes together with its duplicate filter, and passed on the peer's cache as recovered blocks.
- **Fix.** The subscribers of that moment get no recovered block from before it.
- **Test.** `Lookback.RepeatsNoKeyframeWhenAFullSubscriptionRefillsTheCache`.
- **Cost.** A keyframe that is missing at that moment is not recovered for them.
