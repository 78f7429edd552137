# Backfill stopped for good if the source died during shedding

- **Found by** a model that tested the camera node.
- **Symptom.** No backfill in 75 s on an idle route; 9 to 10 s of the last footage stayed on the camera node.
- **Cause.** Backfill required `!is_shedding_`, and only a keyframe cleared that. A source without keyframes had the same effect.
- **Fix.** Shedding suspends backfill only for 5 s after the last frame that could have ended it.
- **Test.** `RateControllerTest.BackfillResumesIfNoKeyframeEndsTheShedding`.
- **Cost.** With a GOP over 5 s, a shedding camera can backfill between keyframes if its route's price is low.
