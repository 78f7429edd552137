# Bug 303: needless resends after a gateway's crash overloaded the routes

- **Found by** a model that tested the mesh's fixes. [Bug 282's fix](bug-282-confirmed-block-reaches-no-viewer.md) caused it, before its release.
- **Symptom.** Six cameras with a GOP of 4 s and no substream used three quarters of a relay. On the real programs, about 62% of the 10 s after their gateway's crash was viewable,
  against 99% on 0.7.0.
- **Cause.** All of them sent their last 2 s again at once, although the gateway had forwarded those blocks, and then shed.
- **Fix.** A camera resends only once the gateway advertises its isolation, and only if its GOP exceeds 4.5 s, since a shorter one ends the freeze in time. The same case now gives 99 to 100%.
  With 16 cameras in `simulate`, a crash leaves 0.969 viewable and a wired outage 0.948, against 0.89 each before, and 0.970 and 0.959 on 0.7.0 (12 seeds).
- **What failed.** With four gateways, an isolated one leaves the routing table, so waiting for its advertisement brought bug 282 back. A camera with a full table therefore resends after a crash too.
- **Tests.** `Overload.IsNotCausedByResends…`, and `LongFreeze.WithALongGopWhenOneOfFourGatewaysLosesItsWiredLink` for the failed attempt.
- **Cost.** With a GOP of 3 to 4.5 s, a wired outage can again freeze the picture until the next keyframe, as on 0.7.0.
