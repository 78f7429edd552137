# Bug 395: a restored spool numbers a pending block twice

Found when a change of timing made campaign seed 1801373 fail. **Open**, and without a test.

A camera node got its epoch, and numbered a pending block for backfill 30 ms before its disk was rolled back to a time without an epoch. The next boot
numbered the block again, and `check` reported a duplicate. No gateway had decoded the first copy, and the archive had one.

Backfill now waits 500 ms after an outage, for the live backlog, so that seed passes. A rollback just after that wait would fail in the same way.
