# Bug 207: a wired outage of 2 s isolated a healthy gateway for 30 s or more

**Found by** a model that tested the core of 0.6.0. The fix of bug 38 caused it.

**Symptom.** After the outage, cameras stayed on a slow route to the other gateway and froze for 4 to 12 s. Beside a gateway
of 0.5.0, which reports no lag, an outage of the archive had the same effect.

**Cause.** `UplinkMonitor` took any lag of saving for slowness, unless something that it knew of explained it.

**Fix.** It now needs evidence that no outage gives: save latency that grows by 1.5 s, 1 s of it outside the largest step, or
1.5 s without a save while the archive answers. For 30 s after a hold-down, a block that waits for 1 s while other nodes are
heard is enough. A peer reports itself too slow by the same rules, so its outage no longer ends a hold-down. A block that is
stored twice counts once.

**What failed.** Both were measured with the script of bug 38.

- The evidence alone, with 2 s for a stall. A congested link saves in bursts up to 3.8 s apart, and the retry froze
  cameras for 5.3 s, or 8 s at 400 kbit/s.
- Isolating at a retry only until the waiting block is saved. The cameras left before there was evidence: up to 8 changes.

Deleting the hold-down was rejected on paper: the link looks healthy once the cameras have left.

**Results.** The script of bug 38 passed 4 of 4 runs, with at most 2 changes and freezes of 1.7 s. Copies with 400, 1,200 and
20,000 kbit/s passed once each. Beside 0.5.0, three archive outages of 8 s caused no isolation.

**Tests.** `SlowUplink.IsolationEndsWithAWiredOutageOfAnyDuration` and `AnArchiveOutageThatNoPeerReportsIsolatesNoGateway`
fail on 0.6.0. Of the four tests of bug 38, three fail without the isolation. The fourth, which expects none, fails without
the checks of the peers.

**Cost and limits,** by reading. The first verdict can come later than in 0.6.0. Losing only the archive for over 1 s during
a retry counts as a recurrence. Beside 0.5.0, an archive that answers but saves ever later still looks like a slow link.
