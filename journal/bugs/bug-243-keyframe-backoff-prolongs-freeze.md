# Bug 243: a picture stayed frozen long after its route had recovered

- **Found by** a model that tested the mesh's fixes. [Bug 185's fix](bug-185-keyframes-starve-substreams.md) caused it, and was never released.
- **Symptom.** Four cameras without a substream shared a relay of 250 kbit/s for 40 s. At 4 Mbit/s, one stayed frozen for all of the next
  20 s, in 2 of 2 runs. On 0.6.0 the longest freeze was 2.3 s. Watched cameras resume sooner, and froze for at most 3.8 s.
- **Cause.** After 10 s without a confirmation, a shedding camera withheld its refresh keyframes for up to 30 s. Nothing else shows
  that the route carries them again.
- **Fix.** Those keyframes are sent with the main stream's priority, which is below that of every substream. The longest freeze is 2.2 s.
- **Test.** `LongFreeze.EndsWhenAnOverloadedRouteCarriesKeyframesAgain`.
- **Cost.** In bug 185's reproduction, the other cameras showed 28 to 30 blocks in 20 s, against 31 to 32, in one run each. In `simulate`, with eight
  cameras on a route that stays overloaded, the last picture returned after 2.5 to 7.5 s, against 2 to 4.5 s on 0.6.0 and 5.5 to 16 s before the fix.
