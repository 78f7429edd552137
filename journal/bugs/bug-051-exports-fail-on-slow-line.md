# Bug 51: exports never finished on a slow line

**Found by** a model that tested the API and the command line, and a model that reviewed the gateway. A download was
reset inside a large chunk, or 30 s after the last write while the kernel still sent it, and was audited as delivered.
`ridgeline export` redialed for ever, and blamed the archive.

**Cause.** Timeouts counted whole writes and whole messages.

**Fix.** The server's timeout restarts whenever TCP has more bytes acknowledged, and the audit entry waits for the last
of them. The client counts a part of a message as input, sends a heartbeat every second meanwhile, and restarts its HTTP
timeout on progress. A read that no gateway answers says so.

**Tests.** `SlowLineTest.CommandExportsABlockThatTakesLongerThanEveryTimeout` fails with the released command.
`SlowClientTest.TimeoutRestartsOnlyWhileTheClientReads` and `BytesInTheKernelAreNotAcknowledged` call new methods, so
they could not run without the fix.

**Cost.** The final chunk waits for one round trip.
