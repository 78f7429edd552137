# 205: a late substream was blamed on the radio

**Found by** a model that used the console on a line of 100 kbit/s, with a lossless mesh.

**Cause.** No gateway reports a substream's silence, so the console always assumed radio loss.

**Fix.** It says "Slow connection" if, in the last 10 s, a gateway dropped video for that reason, video followed a silence of
three heartbeats, or the page did not run.

**Test.** "does not blame the radio for a substream that a slow line holds back".
