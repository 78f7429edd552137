# Bug 150: a constant in RTP-Info keeps a camera from playing

**Found by** a model that reviewed the fixes of RTSP ingest and wrote none of them. A mock camera answered PLAY with the
`rtptime` of RFC 2326's example, 38 s ahead of its first timestamp. It had no live video, snapshot or export in 14 s.
0.5.0 played it.

**Cause.** The fix of bug 83 took the value for the camera's clock. A repeated PLAY that gave the same value ended the
probes, but the delay stayed, and the frames were dropped as older than the process.

**Fix.** That reply now retracts the part of the delay that nothing else has shown. A camera that sends reports gets one
probe too, if they do not confirm the delay within 1.5 s.

**Test.** `ClockReadingTest.RetractsTheDelayOfAnRtpTimeThatNeverAdvances`.

**Open.** If the camera refuses a repeated PLAY, nothing refutes the value, as in bug 152.
