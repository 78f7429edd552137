# Bug 283: one slow exchange after an outage left the spool with the outage's drift

- **Found by** a model that tested the dates. A variant of bug 23.
- **Symptom.** With a gateway that paused for 3 s, 20 of 20 blocks were 1.73 s late, unmarked.
- **Cause.** The slow sample's range contained the drifted time, so it corrected nothing, but it ended the outage.
- **Fix.** After an outage of over 42 minutes, and for the first final or confirmed time after an unconfirmed one, the camera waits up to
  10 s for a sample that is certain to within 0.5 s. Its dates are provisional meanwhile.
- **Test.** `OutageEndTest.SlowFirstExchangeDoesNotHideTheDrift`. Its first version paused the camera, and passed without the
  fix; it now holds back a status.
- **Cost.** Up to 10 s of video cross the radio twice.
- **Open.** If no exchange in those 10 s is that quick, the uncertainty that they leave together remains in the dates (bug 305), plus the
  anchor's tolerance of 0.5 s, and nothing marks them. That exceeds 1 s once the route takes over 0.5 s each way.
  `TimeRefinerTest.LeavesOverASecondOfDriftIfEveryExchangeIsSlow` is the expected failure. It was not shown on the real programs, and no fix was tried.
