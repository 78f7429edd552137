# Bug 370: each retry of the main stream on a slow line froze `watch` longer

- **Found by** a model that tested the fix of [bug 333](bug-333-best-ignores-substream-after-wired-gap.md), which caused it.
- **Symptom.** The mean freeze of twelve viewers at a retry was 4.0 to 4.3 s, against 2.5 to 2.6 s before the last fixes.
- **Cause.** The 30 s on the substream counted as a broken GOP, so the new subscription was at once replaced by one with a request.
- **Fix.** A new subscription's wait for its keyframe is no gap.
- **Test.** `PlayoutTest.NeedsNoSubstreamWhileANewSubscriptionAwaitsItsKeyframe`. The script's means were then 2.5 and 2.8 s.
- **Cost.** None.
