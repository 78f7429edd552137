# Bug 87: footage is dated early after a slow start or at a night rate

**Found by** a model that tested RTSP ingest. Dates were 1.5 to 5.3 s early.

**Cause.** Only regular arrivals could refute the wait for a first frame, and pauses or slow timestamps prevented that.
A declared reorder depth grew to seconds when the frame rate fell.

**Fix.** The first timestamp minus `rtptime` is the start delay. Late frames that may have slow timestamps are held for
two readings. While the order counts show no reordering, the reorder delay keeps its duration.

**Tests.** `ClockReadingTest.DatesASlowStart`, `DatesASlowStartDuringRepeatedPausesOrBeforeADisconnection`,
`DatesAStallWithSlowTimestampsOnceTheirRateIsKnown` and
`RtpStreamTest.DatesAChangeOfTheFrameRateWithAnUnusedReorderDepth`.

**Second fix.** A session's first frames are held while they gain on their timestamps or fall behind them, until the rate is
known. The first measurement of the rate removes the whole earlier error, also if reports follow a probe. Of 375 random
sessions with timestamps up to twice too slow, stalls of up to 4 s and caches of up to 8 s, 126 had a date over 250 ms late or
1 s early, and now 5 have. The worst late date went from 3.5 s to 1.2 s. The tests are `DatesACachedGopWithSlowTimestamps`,
`DatesAStalledCachedGopWithSlowTimestamps`, `RemovesTheWholeErrorOfSlowTimestampsIfReportsFollowAProbe` and
`DatesTheFirstFramesOfSlowTimestampsWithoutReadings`.

**Cost.** A camera with slow timestamps, or a paced cache, starts later: by 4.5 s without readings, and by up to 12 s with them.

**Open.** All five have a paced backlog. Its pace can cancel the timestamps' error, so that the frames seem to be on time.
Holding every session for two readings would cover that, and freeze ordinary cameras for 5 to 10 s at each connection.
`DatesAPacedCachedGopWhosePaceHidesSlowTimestamps` is the expected failure.
