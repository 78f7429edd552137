# Bug 49: the HTTP side used an outvoted clock

**Found by** a model that tested the API and the command line. `--last-s` exported footage that ended 30 s ago, valid
logins were refused, and a logout ended nothing.

**Cause.** The server's threads read the host's wall clock, and a logout skipped a session that looked expired.

**Fix.** They read the majority's time, which is copied every 100 ms, and the host's only until that is confirmed. A
logout ignores the expiry, and records expire only by a confirmed time.

**Tests.** `MajorityTimeTest.OutvotedClockAffectsNeitherTheStatusNorSessions`. The test of a session's expiry in
`access_test.cpp` now waits for the same statuses, since a gateway's time follows a step after 2 s.
