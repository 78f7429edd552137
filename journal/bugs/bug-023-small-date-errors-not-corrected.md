# Confirmed time did not correct an error under 2 s

- **Found by** a model that tested the camera node.
- **Symptom.** After a 12 h outage at 40 ppm, or a boot beside a clock that was 1.8 s off, dates stayed over 1 s wrong for minutes.
  The slew was 0.2%.
- **Cause.** The step threshold was 2 s, because a sample's delay was unknown. Each gateway slewed by 0.1% on its own.
- **Fix.** A sample is an interval, bounded by the status's round trip, so the threshold can be 0.5 s. The first confirmed sample after
  an outage of over 60 s corrects at once what 200 ppm can explain, and the spooled blocks get a linear share of that. A block that
  starts before that sample is provisional; see bug 24. The gateways share the slew rate.
- **Tests.** Four cases of `UtcAnchorTest`, and `SpoolTest.DateCorrectionsApplyToTheirRangesAndSurviveAReboot`.
- **Cost.** The date can now step without the 60 s wait, by at most the outage's possible drift plus 0.5 s.

## A boot that ends within the outage

- **Cause.** Only the running boot knew when its last sample had come. Footage of a boot that began in an outage kept its drift too.
- **Fix.** The file `clocks` recalls each boot's last sample, and its clocks' offset. If the host has kept running, the next confirmed
  sample measures the drift over all those boots. Otherwise the wall clock cannot: a real-time clock has another oscillator. The
  rate that the node has measured over at least 6 hours is then used, or else a wall clock's error that 200 ppm can explain.
- **Limit.** After a restart of the host nothing verifies that rate, so footage from over 83 minutes into the outage, which is 1 s at
  200 ppm, is marked as estimated; see bug 24.
- **Tests.** `RadioPathTest.DriftOfABootThatEndsInALongOutageIsCorrectedByTheNextBoot`, and two cases of `ClockHistoryTest`.
- **On the programs**, with the node killed after 12 h at 40 ppm: 39 of 132 blocks were misdated by 1.73 s in 0.6.0, and none now.
- **Cost.** A small write to the flash at each boot, and hourly.
