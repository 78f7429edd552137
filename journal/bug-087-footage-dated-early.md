# Bug 87: footage is dated early after a slow start or at a night rate

**Found by** a model that tested RTSP ingest. Dates were 1.5 to 5.3 s early.

**Cause.** Only regular arrivals could refute the wait for a first frame, and pauses or slow timestamps prevented that.
A declared reorder depth grew to seconds when the frame rate fell.

**Fix.** The first timestamp minus `rtptime` is the start delay. Late frames that may have slow timestamps are held for
two readings. While the order counts show no reordering, the reorder delay keeps its duration.

**Tests.** `ClockReadingTest.DatesASlowStart`, `DatesASlowStartDuringRepeatedPausesOrBeforeADisconnection`,
`DatesAStallWithSlowTimestampsOnceTheirRateIsKnown` and
`RtpStreamTest.DatesAChangeOfTheFrameRateWithAnUnusedReorderDepth`.

**Open.** Of 375 random sessions with timestamps up to twice too slow, and stalls or caches of up to 8 s, 202 had a date
over 250 ms late or 1 s early. Taking the rate from readings that bypass a backlog, and holding very late frames for it,
left 93: 11 with a date over 1 s late (at most 2.2 s), and 17 over 1 s early. Those that I read have a backlog that ends
before the second reading. Holding on would freeze every camera with a cached GOP for 5 to 10 s at each connection, and
was not tried. `DatesACachedGopWithSlowTimestamps` is the expected failure.
