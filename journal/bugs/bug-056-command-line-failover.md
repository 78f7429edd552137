# Bug 56: the command line's failover

**Found by** a model that tested the API and the command line. One `hold add` made two holds, a move of 18 degrees
turned 4.5, 429 gave status 2, and `watch` exited with 0 after a refusal.

**Cause.** Each gateway drew its own hold id. Each renewal waited 5 s for the hung gateway. Every 4xx was bad input, and
`watch` ignored the transport's errors.

**Fix.** A hold's id derives from an optional `request_id` and its fields. `steer` stays at the gateway that answers,
and makes up the time for which a failover stopped the camera. 408 and 429 fail over, and a conflict gives status 1. A
refused token gives status 2 once no gateway is left.

**Tests.** `HoldTest.RequestThatIsRepeatedAtAnotherGatewayAddsOneHold`;
`CommandFailoverTest.OnlyBadInputHasExitStatus2`, `WatchExitsOnceItsTokenIsRefused`,
`MoveLastsItsDurationIfTheFirstGatewayHangs`.
