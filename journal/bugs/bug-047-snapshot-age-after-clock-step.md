# Bug 47: a dead camera's snapshot looked new after a clock step

**Found by** a model that tested the API and the command line. A picture 50 s old had an age of 153 ms.

**Cause.** An archived picture's age came from its date alone.

**What failed.** 0.6.0 added the age of the last live block plus a distance in dates, and 0.7.0 the time for which an archive node had
had the block. The first is lost when all gateways restart. The second omits the block's delay (bug 211) and the nodes' downtime.
Both are removed.

**Fix.** Each block has its capture time on its camera node's monotonic clock, and each status gives a gateway a bound of that clock.
Gateways and archive nodes now exchange these bounds, and every conversion errs on the old side. The age is the greater of that by the
bound and that by the date. Without a bound, the answer is 503. The archive is still not used if the next keyframes are dated
before the picture or in the future.

**Why 503.** A camera dies. Then all wired hosts restart at once, or else they are off for a day and resume with the time at which they
stopped. Every disk and clock is the same afterwards, and the day could be a year, so no age is safe for both. While any one wired node
runs, as in a rolling upgrade, the bounds survive.

**Not built.** Storing the bounds with the kernel's boot ID would also keep the picture when all wired processes, but not their hosts,
are down at once. That gains availability only.

**Tests.** `ArchiveCameraClocks`, `CameraClockTable`, `RadioPathTest.StatusesBoundTheCaptureTimeOfEveryBlock`, and
`ArchiveReadTest.LatestSnapshot*`.

**Cost.** A new archive message, which earlier versions skip, with 28 bytes per camera and link about every 100 s. No latest snapshot
comes from a camera node's boot that no gateway of this version has heard, or that ended before all wired nodes were down at once.
`at` still gives those pictures. The allowance for drift can overstate an age by 0.02% for each conversion.
