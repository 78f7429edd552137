# Bug 184: after an overload, backfill stayed near 2 kB/s for minutes

- **Found by** a model that tested the camera node. A regression from the fix of bug 17.
- **Symptom.** After 130 s of overload, cameras saved 0.1 to 0.6 MB of a 20 MB backlog in 60 s on an idle route. 0.5.0
  saved 11.6 MB.
- **Cause.** Each attempt that live video crowded out halved the rate limit, and at that limit one block took 50 s.
- **Fix.** Attempts that begin within 10 s of congestion or shedding have their own limit. When the congestion ends, a
  slow transfer is abandoned. Ignoring those failures instead would never find the rate of a route that is both slow and
  always congested.
- **Test.** `Backfill.ReturnsToItsFullRateAfterALongOverload`, which saved 49% without the fix.
- **Cost.** At most one partial block is wasted when an overload ends.
