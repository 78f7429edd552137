# 210: with B-frames, Previous frame after a gap left "Loading" for good

**Found by** a model that tested the console in Chromium.

**Cause.** Just before the first picture after a gap lies that frame's decode time, so the timeline had footage there, and the
search for the previous picture found the position itself. At a camera's first picture there was nothing to find.

**Fix.** The search ends before the first block that was read. Without a result the step returns to its picture. The decoder
is flushed before a gap, since it held back the last pictures.

**Tests.** "steps back across a gap whose next picture is shown later than it is decoded" and "stays on the first picture of
all after a step back".
