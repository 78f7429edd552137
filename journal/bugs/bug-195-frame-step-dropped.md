# 195: Next frame was sometimes dropped

**Found by** a model that reviewed the console: a step forward 30 ms after a step back was lost in 2 of 3 sequences.
A model that tested the console found it too.

**Cause.** A step back reads the archive again, and a step forward did nothing until the next picture had been read.

**Fix.** Steps in both directions wait in one signed count.

**Test.** "drops no step forward that comes before its picture is read" in `web/tests/unit/players.test.ts`.
