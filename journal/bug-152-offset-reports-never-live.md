# Bug 152: sender reports that are wrongly ahead keep a camera from being live

**Found by** a model that reviewed the fixes of RTSP ingest and wrote none of them. The fix of bug 83 had recorded it as a
cost. With the reports' RTP time 5 s ahead, no frame was live, against all with 0.5.0. The footage was saved without a
hole, and dated 5 s early. An offset of 1 s plays, and so does a wall clock that is unset, frozen or stepped.

**Cause.** A report that is 2 to 60 s ahead of the frames counts as their delay.

**Open.** A camera that queues its video for 5 s sends the same packets and reports at the same times, so one of the two
gets a wrong answer. Showing old video as live is the worse one, so nothing was changed. Turning the camera's reports
off avoids it. `ClockReadingTest.TakesReportsThatAreWronglyAheadForADelay` is the expected failure.
