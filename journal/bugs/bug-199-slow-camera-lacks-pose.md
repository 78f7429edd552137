# 199: most pictures of a slow camera had no pose

**Found by** a model that reviewed the fix of bug 94, which caused it.

**Symptom.** With a camera that answers in 0.7 s, 177 of 425 pictures had a pose, so Locate often refused it.

**Cause.** A sample covers 1 s from its request, and the next response came after 1.4 s.

**Fix.** `PositionSampler` keeps up to three requests pending, and commands do not wait for them: 425 of 425. It first sends
two at once, and overlaps only if the second takes less than 1.5 times as long as the first. A failed or late response ends
the overlap, and the next probe waits 2 s to 10 min.

**Tests.** `PtzDriverTest.EveryPictureOfASlowCameraHasAPoseFromTheLastSecond` and
`RequestsDoNotQueueInACameraThatServesOneAtATime`.

**Rejected.** A longer life for a sample, as in 0.5.0: uncommanded motion would be noticed after more than 1 s. More than
three requests: after a password change all are rejected, and cameras lock an account at five failures.

**Cost.** 4.1 requests a second to that camera instead of 1.4. One that takes 0.7 s and serves one request at a time gains
nothing, and the first probes cost it a little: 154 of 425, from 175.

**A camera that serves one request at a time** was examined again, and not changed. It reads its position at an unknown
moment of the 0.7 s. From 1 s after one request until the next response, 1.4 s after it, the node's input is the same whether the camera
rests or another client has turned it. A pose for those pictures would break the promise to notice motion within 1 s. Holding each
frame for the next response would give one, and delay live video by up to 0.4 s. So their pose stays unknown.
