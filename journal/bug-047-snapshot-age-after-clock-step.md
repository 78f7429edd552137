# Bug 47: a dead camera's snapshot looked new after a clock step

**Found by** a model that tested the API and the command line. A picture 50 s old had an age of 153 ms.

**Cause.** An archived picture's age came from its date alone.

**Fix.** It is also at least the monotonic age of the camera's last live block, plus its distance from that block. The
archive is not used if the next keyframes are dated before the picture or in the future. If every gateway restarts after
the camera died, and the clocks have caught up with the step, only the date remains.

**Tests.** `ArchiveReadTest.LatestSnapshotIsNotAgedByADateFromBeforeAClockStep`,
`LatestSnapshotIsAtLeastAsOldAsTheLastLiveBlock`.

**Cost.** One more read for a latest snapshot that comes from the archive.

**Open.** `LatestSnapshotOfACameraThatWasNeverLiveKeepsItsAge` shows the remaining case, as an expected failure. A fix
needs the archive nodes to report for how long they have had a block, which was not tried.
