# Bug 54: live.ts sent old video after a pause of its gateway

**Found by** a model that read the audit's exemptions. There is no script, and it was not reproduced on the programs.

**Cause.** A frame's age was checked before muxing, and its write could take several system calls.

**Fix.** Video is written in slices of one TLS record, each to an empty socket. Before each, if the video is over 2 s
old and the socket has been idle for 250 ms, the delay was the gateway's, and it resets the connection: a truncated
frame would be garbled. A pause between that check and its system call can still release one slice of 16 kB. No program
can exclude that. This bound did not hold at first: see bug 155.

**Tests.** `SlowClientTest.LiveVideoIsNotContinuedAfterAPauseOfTheProcess`, which calls the new function.

**Cost.** More system calls for frames over 16 kB, not measured. A player may have to reconnect after a gateway's pause.

**Why the rest cannot be fixed.** The check and the write would have to be atomic, and a TCP socket has no deadline for sending. Smaller slices only shorten the late video, and
the client's own buffers can delay it as much. MPEG-TS players take no deadline from the stream, so only a client that judges the age itself can exclude it.

The reset no longer depends on who caused the delay; see bug 204.
