# Bug 126: a clock step entered live timestamps

**Found by** a model that recorded clients' requests under faults. After a step of 6 s and a camera's restart, players
stayed 6.7 s behind.

**Cause.** The muxer measured the time across a reboot in UTC.

**Fix.** Live outputs give it the gateway's monotonic capture time.

**Tests.** `LiveMuxingTest.TimestampsIgnoreAStepOfUtcAcrossAReboot`.
