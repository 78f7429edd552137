# Bug 82: a cached GOP is live, and is delivered twice

**Found by** a model that tested RTSP ingest. After a reconnection, 75 frames came twice. A paced cache was dated 3.5 s
late, and a stale GOP was live in every session.

**Cause.** Only a burst with intervals under 15 ms showed a frame's age, and dates before the last one were clamped.

**Fix.** Frames stay undated while they gain on real time, and RTP-Info and reports bound their dates (bug 83).
`RepeatFilter` drops a session's frames that were delivered before, and continues mid-GOP behind the last of them, so
the cache closes the hole. A new process cannot know what its predecessor stored, and drops a GOP that began before its
own start.

**Tests.** `ReconnectionTest.*`, `ClockReadingTest.DatesACachedGopThatIsPacedOrStalls` and
`DatesAPacedCachedGopWithoutReadings`.

**What failed.** Hashing only slices, and comparing with the last date, took the new frames of a looped clip for
repeats: 165 of 3,500 frames were lost at one change of session. The hash now covers SEI, and the date is that of the
matching frame.

The campaign's seed 271 found that a known delay, caught up just as the 5 s hold ended, was taken for fast timestamps for
good. That now needs 0.5 s of gain beyond the known delay, and 4.5 s of frames at their timestamps' rate undo it
(`SourceClockTest.KeepsTheRateIfAKnownDelayIsCaughtUpJustAsTheHoldEnds` and the test after it).

**Cost.** Each session's first frames wait 0.4 s, or 5 s with fast timestamps. The first connection waits 250 ms.
