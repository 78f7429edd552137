# 164: a MoveStatus that stuck after a turn ended all bearings

**Found by** a model that tested the steering fixes, with a mock camera. The fix of bug 94 caused it; 0.5.0 is right.

**Symptom.** The camera said IDLE until its first turn, and MOVING from then on. 40 s later its pose was still moving, so
Locate refused every picture, and a zoom after a preset gave 409.

**Cause.** One status other than MOVING made the tracker trust MoveStatus for ever.

**Fix.** Once the position has changed under MOVING and then stayed for 30 s, MOVING is ignored until the status changes.
It stays trusted while the position has not changed, because some cameras report their start position during a turn.

**Tests.** `PtzDriverTest.AMoveStatusThatSticksAfterATurnIsNotMotion` (failed without the fix), and
`MoveStatusIsTrustedWhileThePositionHasNotChanged`.

**Cost.** A camera that reports its target position during a turn of over 30 s is taken to be at rest too early.
