# Bug 312: a client blamed the next gateway for the blocks that a bad path had lost

- **Found by** a model that tested the fix of [bug 277](bug-277-client-returns-to-bad-path.md), which caused it. It was never released.
- **Symptom.** In virtual time, the console retried a bad path after 30 s, and did not leave it again in the following seconds.
- **Cause.** The first live block ended the failover before the gap that preceded it was reported. That gap then counted against the healthy path, which was no
  alternative for 2 minutes.
- **Fix.** Both clients attribute a gap to the previous connection if the media that revealed it arrived during a failover.
- **Test.** A case in `web/tests/unit/failover.test.ts`, which failed without the fix. The C++ client had the same order of events; it has no test of its own for that.
