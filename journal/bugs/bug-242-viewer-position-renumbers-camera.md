# Bug 242: a viewer could put gaps into a healthy camera's archive

- **Found by** a model that tested the fix of bug 21, of which it is a regression.
- **Symptom.** A gateway had restarted without its wired peers, and a viewer there subscribed from ever higher epochs. The camera,
  healthy at the other gateway, took five new epochs in 20 s, and its export had four gaps of 0.5 to 1.5 s. 0.6.0 had none.
- **Cause.** A gateway without a confirmed time granted above any viewer's epoch, to any boot, without a limit. No role was needed,
  and one subscription could raise a camera's epoch to 2^31 for good.
- **Fix.** A viewer's epoch counts only at the camera's primary gateway, for a boot that this gateway first heard without an epoch
  and has given no final feedback, and three times per boot. Like a camera's wall clock, it may lead a possible time by 30 days.
- **Tests.** `RadioPathTest.ViewerRaisesOnlyAProvisionalEpochAndOnlyAFewTimes` and
  `CameraSessionTest.ViewerRaisesNoEpochAtAStandbyGatewayOrOfABootThatAlreadyHadOne`.
- **Cost.** A viewer no longer corrects the epoch beside a lone gateway that is over 30 days slow but past 2026, or one that has
  restarted since the camera's boot. The archive still does.
- **Limit.** A viewer can still interrupt such a boot's video three times.
