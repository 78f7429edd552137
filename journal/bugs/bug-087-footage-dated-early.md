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

**Third fix.** A sweep with many paced backlogs showed two more causes, and dates up to 4.8 s late. The first measurement of
the rate flattened the delays of the earlier frames, so the end of their backlog looked like fast timestamps, which undid the
rate. Those delays are now computed again. And a backlog's pace can cancel the timestamps' error, so a session whose readings
show a delay of 0.5 s or more is held until the rate is known. Of 1,500 sessions, 128 had a date over 250 ms late and 14 one over
1 s early; now 6 and 0 have. The tests are `DatesAPacedCachedGopWhosePaceHidesSlowTimestamps`,
`KeepsAMeasuredRateAfterABurstOfCachedFrames` and `DatesRandomBacklogsWithSlowTimestamps`.

**Limit.** The six had a stated delay under 0.5 s, as ordinary encoders do, and were up to 465 ms late. A backlog that no reading
states is bug 83.

**Cost.** A camera with slow timestamps, or a paced cache, starts later: by 4.5 s without readings, and by up to 12 s with them.
So does one that states a delay of 0.5 s or more, except after a reconnection because of that delay.
