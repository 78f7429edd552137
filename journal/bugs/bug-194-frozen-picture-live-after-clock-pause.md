# 194: a frozen picture was "Live 0.0 s" after the viewer's clock had lost time

**Found by** a model that paused Chromium with both its clocks for 6 s, as a paused virtual machine is.

**Cause.** A gateway's bound on the client's clock lasts as long as the connection, so pictures were dated in the future. The
next connection's pictures then seemed older, and were discarded.

**Fix.** A capture time plus `min_age` that lies over 50 ms ahead proves the bound broken, and the console replaces all its
connections. It does so at most once a minute, and in between subtracts the error that it has seen.

**Test.** "replaces its connections when capture times show that the computer's clock has lost time".

**Limit.** A loss of less than the video's transit time leaves no such proof. The C++ client was not changed.
