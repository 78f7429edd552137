# Bug 48: a time-lapse omitted footage after a step back

**Found by** a model that tested the API and the command line. 0 of 15 pictures followed the correction of a fast clock.

**Cause.** The sampler rejected every keyframe dated before its next interval.

**Fix.** A keyframe that is dated before its predecessor restarts the intervals.

**Tests.** `ArchiveReadTest.TimeLapseContinuesAfterFootageThatIsDatedAhead`.
