# Bug 155: live.ts still finished an old frame after a pause

**Found by** a model that reviewed the fix of bug 54, on the real programs. In 25 pauses of 2.5 s with 6 readers, 9
frames were continued with 116 to 164 kB each, although the stated bound was 16 kB.

**Cause.** The pause was recognized by the time since the socket's last transmission. If it fell inside a slice, the rest
of that slice restarted that time, and the whole frame followed. With TLS, a slice took more than one write.

**Fix.** The gateway's own delay is the time since it took the frame, minus the time for which the socket held bytes
(`tcpi_busy_time`). The same script then found at most 14,664 old bytes of a frame. Five slow or pausing readers kept
their connections for 60 s.

**Tests.** `SlowClientTest.LiveVideoIsNotContinuedAfterAPauseOfTheProcess` no longer lets the socket go idle first. It was
not run without the fix; the script was. `LiveVideoIsContinuedAfterAPauseOfTheClient` is its counterpart.

**Cost.** One `getsockopt` for each frame. More pauses end in a reset: 42 in the script, from 16.

**Open.** The rest of the interrupted slice, at most 16 kB, still leaves after the pause.
