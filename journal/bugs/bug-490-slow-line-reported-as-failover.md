# Bug 490: a slow line is reported as a failover

Open, and not traced.

The browser test "on a line that needs over 3 s for a keyframe" failed once, at a load of about 65: the picture said "Gateway failover", with a last picture 6 s old.
It passed 24 of 24 repetitions, 18 of them at once and with each WebSocket's silences and closes logged. On its line of 200 kbit/s, a keyframe takes 5 s, so the gap followed the
first keyframe by about 1 s. A change of connection that does not set `slowFailureTimeMs`, such as following the camera to its gateway, would give that cause.
The test is unchanged, so it can fail again.
