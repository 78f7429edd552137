# Bug 358: the quorum alert resolved if the cameras restarted while the archive was down

- **Found by** a model that tested the fix of bug 341, which caused it while that of bug 340 was still absent. It was never released.
- **Cause.** A camera expired after 30 s without a stored block, and provisional blocks are not stored.
- **Fix and test.** Those of bug 340.
