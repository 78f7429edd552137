# 94: pictures of a turn had a wrong bearing with "moving":false

**Found by** a model that tested ingest and steering against a mock ONVIF camera.

**Symptom.** Frames were up to 120° off after a slow preset lookup, with a camera that reports its start position during
a turn, and while the node was paused or GetStatus hung.

**Cause.** The tracker took the absence of evidence for rest. Its 500 ms of expected motion began before the lookup, it
ignored MoveStatus, and a sample held until the next one, however late that was.

**Fix.** A sample covers 1 s from its request; later pictures get `null`. Motion is expected from an operation's start
until 1.5 s after its response, and after an aim until the bearing arrives (at most 10 s). MoveStatus counts, unless it
has said only MOVING for the first 10 s. A change marks the history back to the previous sample, for frames that are read
late. Idle samples come every 200 ms instead of 1 s. A gateway drops a pose after 20 s without a report. From the leads:
jitter below 0.25° is no longer motion.

**Tests.** `tests/steering/driver_test.cpp` (the first six failed on the old sources), `OnvifDeviceTest.ReadsMoveStatus`,
`SteeringMeshTest.ThePoseOfADeadNodeExpiresAndACameraThatReturnsFixedHasNone`.

**Rejected.** Counting a sample's age from its response: a paused node sees the response late. Always trusting MoveStatus:
a camera that is stuck at MOVING would never give a bearing.

**Cost.** Five GetStatus requests a second instead of one. No bearing for 1.5 s after a command. A camera that answers in
over 0.5 s has pictures without a pose, and one that takes over 1 s has no other. Gateways forward every report to their
peers. Uncommanded motion is still noticed one sample late, within the promised 1 s.
