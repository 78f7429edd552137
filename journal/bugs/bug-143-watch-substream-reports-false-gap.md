# Bug 143: watch reported a false gap at the start of the substream

**Found by** a model that reviewed the fix of bug 53, which caused it. Each of 3 starts of `watch --stream substream`
reported all earlier blocks as missing by `radio_loss`, and about 10 s by `congestion`, with no fault.

**Cause.** A camera skips a substream that nobody requests. So a subscription had no priming, and its cursor reported the
range before its first block.

**Fix.** The command prints the substream's gaps only after the subscription's first live frame of it. Until then, its
state lines give the cause of any stall.

**Tests.** `CommandFailoverTest.WatchReportsGapsOfTheSubstreamOnlyAfterItsStart`.
