# Bug 93: the gap after a silent camera is called damage

**Found by** a model that tested RTSP ingest. Viewers got `source_damaged` though no packet was damaged.

**Cause.** Every reconnection counted as damage.

**Fix.** The gap has the cause `camera_silent`, unless the session ended inside a frame. A first version reported no gap
at all, which would have kept the console from resetting its decoder.

**Tests.** `ReconnectionTest.ReportsAnOutageWithoutDamageAsASilentCamera`.
