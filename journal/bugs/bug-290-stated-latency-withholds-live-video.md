# Bug 290: a stated latency of 0.5 s or more withheld live video for up to 12 s in each session

**Found by** a model that tested the third fix of bug 87, which caused it. A camera with a latency of 0.6 s and a report
every 30 s had 673 live frames in 60 s, against 1,374 with 0.7.0.
**Cause.** The frames were held until two readings gave the timestamps' rate, and the delay itself causes reconnections.
**Fix.** A backlog whose pace cancels slow timestamps drains, and the larger the error, the sooner. The hold ends once a
backlog that hides 0.5 s would have drained. That camera now had 1,374 live frames.
**Test.** `ClockReadingTest.HoldsASmallConstantDelayOnlyUntilABacklogWouldHaveDrained`. Bug 87's tests are unchanged.
**Cost.** Each session still starts 1.7 s later at a delay of 0.6 s, and 3.4 s later at 1 s. With a disconnection every 9 s, 650
frames were live, against 273 before and 801 with 0.7.0.
