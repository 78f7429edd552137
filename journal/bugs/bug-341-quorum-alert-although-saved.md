# Bug 341: a critical alert although the other gateway saved every camera

- **Found by** a model that tested the monitoring.
- **Symptom.** A gateway lost its links to the archive, and its cameras moved. `ArchiveQuorumLost` fired for as long as the cut lasted.
- **Cause.** The metric counted every camera that had sent a block since boot.
- **Fix.** It counts those with a block in the last 30 s.
- **Test.** `QuorumMetricTest.CountsACameraOnlyUntilItHasMovedToAnotherGateway`, which failed without the fix.
