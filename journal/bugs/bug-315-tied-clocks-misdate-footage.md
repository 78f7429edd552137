# Bug 315: a restarted gateway dated footage by its own clock in a tie

- **Found by** the fault campaign, in seed 1801067. Both gateways restart an hour slow while one archive node is down for 4 s.
- **Symptom.** `check` found four live deliveries of the substream dated an hour early. The history also showed seven archived blocks with that date and no mark, which `check` exempts.

## The archived blocks

- **Cause.** Two clocks stood against two. A gateway's own clock wins a tie, and cameras take the time of a gateway that can save as final. The fifth vote came 1 s later.
- **Fix.** A gateway that has never had a majority tells cameras that it cannot save while the vote is tied and a node is missing, for up to 60 s. A camera that has just booted
  is live, keeps its blocks pending, and backfills them with the majority's time.
- **Tests.** `ClockSteps.OfBothGatewaysMisfileNothingWhileAnArchiveNodeRestarts` had 181 misdated blocks without the fix. `MajorityClockTest.IsDisputedInATie*`.
  On the programs, with the node down for 12 s: 48 of 140 blocks were misdated before, and none now.
- **Cost.** In such a tie, a new boot's footage is saved up to 60 s later, even if the gateway's clock is the right one.
- **Open.** A tie that outlasts the 60 s still misdates footage, as the manual says. An unbounded wait would fill the spools while one node is down and the others' clocks differ.
  `ClockSteps.OfBothGatewaysMisfileFootageIfAnArchiveNodeIsDownForLong` is the expected failure.

## The live deliveries

- **Cause.** The camera was cut off and paused from before the majority returned until it sent those blocks, so it had only the provisional time. `check` allowed it 5 s to learn
  the right one, and counted the time in which it could not.
- **Fix.** For live video only, those 5 s exclude the time in which the camera is paused or has no route. Archived dates are judged as before.
- **Tests.** `Regressions/Campaign.KeepsThePromises/1801067`. `UncorrectedCameraTest.*` expect a violation for an archived date, another camera, a later block, and an earlier or later outage.

## A tie that lasts

Footage is marked as estimated until its camera has had a confirmed time, by the marks of bug 283. A flag for ties in the feedback would
spare the marks in a minority partition whose clocks agree, but no majority has checked those either. The expected failure became
`ClockSteps.OfBothGatewaysGiveEstimatedDatesIfAnArchiveNodeIsDownForLong`. A camera with a confirmed time still lets an unconfirmed
gateway correct an outage, within what drift explains and without a mark.
