# Bug 350: with four gateways, resends after a crash still overloaded the route

- **Found by** a model that tested the mesh on the real programs. [Bug 282's fix](bug-282-confirmed-block-reaches-no-viewer.md) caused it before its release, and
  [bug 303's](bug-303-resend-after-gateway-crash-overloads-route.md) left it.
- **Symptom.** Six cameras with a GOP of 6 s and no substream used three quarters of a relay. After their gateway's crash, 71 to 85% of the next 12 s arrived, with freezes of up to 6.2 s.
  After a wired outage with two gateways, 56 to 70% did.
- **Cause.** All cameras resent their last 2 s at once in the class of live video, and then shed.
- **Fix.** A block whose confirmation was revoked is resent in the backfill's class, the newest first, and its wait for a confirmation causes no shedding.

| 8 seeds of 16 cameras in `simulate` | viewable: before | after | runs with a freeze of over 5 s: before | after |
| --- | --- | --- | --- | --- |
| One of four gateways crashes | 0.992 | 1.000 | 0 | 0 |
| The same with 40% more load | 0.935 | 0.974 | 4 | 0 |
| One of two loses its wired link | 0.944 | 0.936 | 0 | 0 |
| The same with 57% more load | 0.925 | 0.933 | 0 | 0 |

- **On the real programs**, four crashes left 100% of the frames. Five wired outages left 79 to 100%, with freezes of 0.6 to 5.4 s, against 77 to 78% and 5.3 s on 0.7.0.
- **What failed.** With its small repairs in the backfill's class too, two wired outages left 78%.
- **Test.** `Overload.IsNotCausedByResendsAfterOneOfFourGatewaysCrashes`.
- **Cost.** After a wired outage, a route without spare airtime does not carry the resend in time, so the picture can freeze until the next keyframe, as on 0.7.0.
