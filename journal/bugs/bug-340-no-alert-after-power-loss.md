# Bug 340: no critical alert if the archive stayed down after a power loss

- **Found by** a model that tested the monitoring. Caused by the fix of bug 73.
- **Symptom.** Video was live and nothing was saved, but `ArchiveQuorumLost` did not fire.
- **Cause.** The metric counted only cameras whose blocks had been queued for the archive, and provisional blocks are not.
- **Fix.** Every block that a gateway releases counts.
- **Test.** `QuorumMetricTest.CountsACameraThatSendsOnlyProvisionalBlocks`, which failed without the fix.
