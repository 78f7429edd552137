# Bug 92: cameras that never play, or lose frames

**Found by** a model that tested RTSP ingest. Four quirks gave no video or lost frames.

**Cause.** A close after a refusal ended the attempt, a UDP transport in a 200 was ignored, one odd zero ended an
aggregate as malformed, and receiver reports were sent only after a session had been lost.

**Fix.** A request after a refusal is repeated once on a new connection. UDP is tried however TCP is refused. Trailing
zeros are ignored. Reports go to every camera, until one stops answering after them. A failed PLAY now sends TEARDOWN.

**Tests.** `RtspSessionTest.AnswersAChallengeOnANewConnectionIfTheCameraClosesItsOwn`,
`FallsBackToUdpHoweverTheCameraRefusesTcp`, `SendsReceiverReportsToACameraThatSendsNoRtcp` and
`RtpDepacketizerTest.IgnoresAnyNumberOfZerosAfterAnAggregate`.
