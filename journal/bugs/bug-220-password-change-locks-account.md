# 220: a password change on a slow camera could lock its account

**Found by** a model that tested the fix of bug 199, which caused it.

**Cause.** Three pending requests, a new login and the probe for a denied operation were 5 failed logins.

**Fix.** If overlapping requests and a new login are all rejected, there is no probe: 4 failures. A camera that has accepted
HTTP authentication is not sent a token too.

**Test.** `OnvifDeviceTest.OverlappingRequestsWhoseLoginStopsWorkingDoNotLockTheAccount`.

**Cost.** The next login then waits 31 min, or for a restart of the node.
