# Bug 34: a camera without a substream starved in overload

**Found by** a model that recorded clients' requests on the whole system.

**Symptom.** After a relay's death left too little airtime for eight substreams, a ninth camera without one had no picture for
59.5 s of 60.

**Cause.** Its periodic keyframes had no bid, so they waited behind the others' refresh keyframes until they were late. They
also came only every 4 to 5 s, confirmed or not, so one loss broke promise 5.

**Fix.** The timer is gone. The main stream's keyframes are refresh keyframes when the confirmed picture is frozen, early enough
for a second chance, and bid by its age like a substream's. The reproduction now freezes for 2.6 to 3.5 s.

**Tests.** `SubstreamTest.WithoutOneEveryMainKeyframeOfAStalePictureBidsAsARefreshKeyframe`, `RateControllerTest.WithoutASubstream*`,
and campaign seeds 5307 and 12310.

**What failed**, in `simulate` with 24 cameras without a substream:

- Repairing these keyframes in congestion, with higher bids, collapsed an overload that keyframes alone saturate: freezes of 26 s,
  against 9 s before.
- Refreshing from an age of 750 ms while not shedding took a mild overload's viewable ratio from 0.70 to 0.59. From 1.9 s, it is 0.73,
  and the longest freeze falls from 4.0 to 2.0 s.
- Random bids and a random backoff did not shorten the freezes at saturation.

**Cost.** Where such keyframes alone exceed the airtime, the live ratio fell from 0.157 to 0.128, and the mean longest freeze rose
from 8.9 to 10.0 s. Sending only the last keyframe before the limit gave 6.3 s there, but leaves no second chance elsewhere.
