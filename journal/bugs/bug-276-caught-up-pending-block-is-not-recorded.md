# Bug 276: the history lacked the number of a pending block that viewers had got

- **Found by** the fault campaign: seed 1300493 failed promise 1 with a block that "was never captured", on 0.7.0 too.
- **Cause.** The block was bit-exact. The camera had captured it before its handshake, and sent it afterwards to complete the GOP. It left the `captured` event to the
  spool, which records a pending block only when backfill reaches it. Older footage was ahead of it, and the run ended first.
- **Fix.** The camera records such a block when it sends it. Only the test bed's history changes, and `check` does not.
- **What failed.** Recording every block that is sent this way. One that closes after the handshake was never pending, and counted twice.
- **Test.** The seed is in `Regressions/Campaign`.
