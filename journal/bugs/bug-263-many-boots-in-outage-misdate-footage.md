# Bug 263: after over 256 boots in one outage, footage was misdated without a mark

- **Found by** a model that tested the camera node, from a lead of the review of 0.7.0.
- **Symptom.** After 300 restarts, 44 of 370 blocks were up to 123 s late, and unmarked.
- **Cause.** The clock history drops boots beyond 256, and a block without a mapping kept its provisional date as if it were exact.
- **Fix.** Every pending block of an earlier boot that has no mapping is marked. That also covers a damaged or unwritten `clocks`.
- **Tests.** `ClockHistoryTest.EveryBootOfAnOutageIsMarkedEvenIfTheHistoryOverflows` and
  `PendingBlockOfAnEarlierBootIsMarkedIfTheHistoryIsLost`.
