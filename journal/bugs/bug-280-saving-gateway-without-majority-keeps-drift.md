# Bug 280: an outage's drift stayed if the first gateway back saved without a majority

- **Found by** a model that tested the dates with five gateways. A variant of bug 162.
- **Symptom.** After 12 h at 40 ppm, 75 of 75 blocks were 1.73 s off, unmarked, as were 12 of 12 of a camera that had started in the outage.
- **Cause.** A camera that has had a confirmed time ignored that gateway's, but backfilled through it. And only a confirmed time marked
  the running boot's distant dates.
- **Fix.** A gateway that saves ends the outage if drift can explain its time. The next confirmed time then applies at once. A final time
  that is not confirmed marks its boot's dates from over 83 minutes before.
- **Tests.** `OutageEndTest.GatewayThatSavesWithoutAMajorityCorrectsTheDrift`,
  `UtcAnchorTest.UnconfirmedTimeCorrectsOnlyDriftAndYieldsToAConfirmedOne`, and
  `ClockHistoryTest.FinalTimeThatIsNotConfirmedMarksTheDistantDatesOfItsBoot`.
- **Cost.** If half of the clocks that such a gateway reaches are wrong, it can shift dates by what 200 ppm explains.
