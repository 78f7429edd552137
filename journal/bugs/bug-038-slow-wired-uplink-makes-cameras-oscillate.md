# Bug 38: a slow wired uplink made cameras oscillate

**Found by** a model that recorded clients' requests on the whole system.

**Symptom.** With one gateway's uplink at 4 of the 27 Mbit/s that it needed, each camera changed its gateway 10 to 26 times in
75 s, and viewers at the healthy gateway froze for up to 11 s. With that link cut, nothing froze.

**Cause.** The gateway judged its wired side only by what it heard. Its peer retracted it at each silence, it refuted that at
once, and its link looked healthy whenever the cameras had left.

**Fix.** `UplinkMonitor` measures how far saving is behind storing. Once that has grown by 1.5 s, the gateway isolates itself
for 30 s, and four times as long at each recurrence. Peers report their own lag or lack of a quorum in a new message, which
0.5.0 drops as malformed. That keeps an archive's outage, its backlog, or two slow links from sending all cameras to one gateway.
The reproduction now shows at most 2 changes per camera, and freezes of 1.3 and 2.5 s in two runs.

**Test.** `SlowUplink.*`.

**Cost.** All cameras leave a gateway that could carry some, as if it were dead. Each retry can freeze them briefly, and after
the link has healed they stay away for up to 8 minutes. A link that is slow only between the two gateways is not detected.

This fix caused bugs 207 and 208, whose files describe the present rules.
