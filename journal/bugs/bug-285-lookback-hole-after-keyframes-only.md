# Bug 285: a hole in the lookback after a keyframes-only subscription

- **Found by** a model that [recorded load runs](../reviews/review-0.7.0-record.md), as a lead. 0.6.0 has the same routing.
- **Symptom.** A viewer that failed over to a gateway whose other viewers took only keyframes lost the blocks up to the newest keyframe. They
  were reported missing. A new subscription with a `lookback` had the same hole among its priming blocks.
- **Cause.** That gateway's cache held only keyframes, and it asked the camera's gateway for what followed the newest.
- **Fix.** The first full subscription discards such a cache and subscribes anew, so the camera's gateway sends its own.
- **Test.** `Lookback.HasNoHoleAfterAKeyframesOnlySubscription`. It was not reproduced on the real programs again.
- **Cost.** That subscription's first picture takes one wired round trip more.

The review's other lead, a substream that begins with an old cached block, was read but not reproduced. The substream had stopped and resumed
before the subscription. Both blocks are then priming, which is not live and whose gaps the protocol does not report, so nothing was changed.
