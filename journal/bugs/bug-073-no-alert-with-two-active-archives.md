# Bug 73: no critical alert when a crash stopped saving during a retirement

**Found by** a model that tested the operator's tools. With one of three nodes retiring and another down, only a warning
fired.

**Cause.** `ArchiveQuorumLost` counted failed nodes. That also made it fire for any two of many.

**Fix.** Each gateway reports how many of the cameras that have sent it blocks have fewer writable replicas than a
quorum, and the alert uses that.

**Tests.** `ArchivePlacement.GatewayCountsTheCamerasWithoutAQuorum`. The alert's case in `alerts_test.yml` has the new
series and summary, at the same times.
