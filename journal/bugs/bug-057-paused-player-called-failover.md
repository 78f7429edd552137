# Bug 57: a paused player was reported as a failover

**Found by** a model that recorded clients' requests under faults. A pause of 14 s gave two gaps with
`gateway_failover`.

**Cause.** The blocked client sent no heartbeat, and took the gateway's close for a failure.

**Fix.** A connection that fails within 3 s of the client's own pause of 9 s or more has the cause `slow_connection`.
That also covers a stopped process.

**Tests.** `Delivery.PauseOfTheViewerBeyondTheGatewaysTimeoutIsNoFailover`.
