# Bug 358: the quorum alert resolved if the cameras restarted while the archive was down

- **Found by** a model that tested the fix of bug 341, which caused it while that of bug 340 was still absent. It was never released.
- **Cause.** A camera expired after 30 s without a stored block, and provisional blocks are not stored.
  With that fixed, the alert still had a gap: if the cameras change their gateway, the other's alert is pending for a minute.
- **Fix.** Bug 340's. Also, a gateway's alert lasts 2 minutes longer while any gateway has cameras without a quorum.
- **Tests.** Bug 340's, and a case in `alerts_test.yml`, which failed without the new rule.
