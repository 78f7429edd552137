# Bug 253: nothing was saved while a camera's three nearest gateways lacked the archive

- **Found by** a model that tested the core with three and four gateways.
- **Symptom.** A fourth gateway, two relays away, reached the archive. 0 of 40 s were saved.
- **Cause.** Relays keep routes to three gateways, and one that reaches most gateways is not isolated.
- **Fix.** If three or more gateways lack the archive for 2 s, and another has not reported the same, they add 200 km to
  their distance. The script saves 40 of 40 s.
- **Test.** `SitePartition.ThreeGatewaysWithoutTheArchiveYieldToAFourthUnlessItLacksItToo`, which failed without the
  fix.
- **Cost.** With four or more gateways, if the archive and a gateway fail together, the rest all add that distance.
  Cameras may change gateways while the news spreads. This was not measured.
