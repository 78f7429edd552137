# Bug 137: a time-lapse omitted the last interval before a gap

**Found by** a model that tested the API and the command line, as a lead. In the test, 2 of 4 intervals had a picture.

**Cause.** The archive thins keyframes to half an interval before the sampler sees them, which can hide all of an
interval in which the footage ends.

**Fix.** Where an interval would stay empty, the export reads the times that thinning may have hidden.

**Tests.** `ArchiveReadTest.TimeLapseHasTheLastIntervalBeforeAGapAndBeforeTheEnd`.

**Cost.** At most one more read for each gap.
