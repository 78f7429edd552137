# Bug 85: ages are understated by seconds

**Found by** a model that tested RTSP ingest. Dates were 2 to 6 s late at a low rate, without marker bits, after a
slower session, and at a timestamp jump inside a stall.

**Cause.** A frame got the arrival time of the packet that completed it. The reorder queue outlived a session. A jump
inside a hole passed for time.

**Fix.** A frame arrives with its first slice. Each session has a new timeline. After a hole of 1 s, frames are held
until they stop gaining on real time or a reading dates them. The rtpmap's clock rate is now used too.

**Tests.** `ClockReadingTest.DatesAFrameByItsOwnArrivalWithoutAMarkerBit`,
`KeepsTheAgeOfAStallInWhichTheTimestampsJump`, `UsesTheDeclaredClockRate` and `SourceClockRestartTest`.

**Cost.** The first frames after a hole of 1 s wait 0.4 to 1 s.
