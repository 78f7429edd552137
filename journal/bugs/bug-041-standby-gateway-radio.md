# Bug 41: a standby gateway reported its radio as down

**Found by** a model that tested the mesh. With only cameras in range, `radio_working` was false in 89 of 100 samples.

**Cause.** Each poll of a camera with a route reset its beacon's deadline, and so cancelled its answer to a solicitation.

**Fix.** The 20 s interval is set when a beacon is sent. A camera answers only a gateway, since it offers others no route.
The script has 0 of 100.

**Test.** `ForwardingTest.ACameraAnswersAnIdleGateway`.

**Cost.** A camera beside a gateway that hears nothing else sends up to seven beacons a second, as a relay there does.
