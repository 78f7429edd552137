# Bug 47: a dead camera's snapshot looked new after a clock step

**Found by** a model that tested the API and the command line. A picture 50 s old had an age of 153 ms.

**Cause.** An archived picture's age came from its date alone.

**Fix.** It is also at least the monotonic age of the camera's last live block, plus its distance from that block. The
archive is not used if the next keyframes are dated before the picture or in the future. That left the case in which
every gateway restarts after the camera died. So the age is also at least the time for which any archive node has had the
block. Their replies already carried it, for repair, so no format changes. All holders are asked, since a node's ages
exclude its downtime.

**Tests.** `ArchiveReadTest.LatestSnapshotIsNotAgedByADateFromBeforeAClockStep`,
`LatestSnapshotIsAtLeastAsOldAsTheLastLiveBlock`, `LatestSnapshotOfACameraThatWasNeverLiveKeepsItsAge`, and
`ArchiveArrivalTime.IsIndependentOfWallClocksAndOfOneNodesDowntime`.

**Cost.** A latest snapshot that comes from the archive reads one more block, and its own from each holder.

**Limit.** If the clocks step back and every gateway and every holder has been down, no clock has measured that downtime,
and the age can lack as much of it as the step. The same holds for the time that a backfilled block waited in its camera.
`ArchiveArrivalTime.OmitsTheDowntimeOfAllNodes` expects that failure.
