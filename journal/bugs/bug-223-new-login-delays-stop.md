# 223: a Stop that needs a new login waits for a slow request

**Found by** a model that tested the fix of bug 198. 0.6.0 has it too.

**Symptom.** A mock camera accepts each Digest nonce once. Behind a GetStatus of 2.5 s, Stop came 3.3 s after the move's last
command, not 1 s.

**Cause.** A new login excluded all other requests until their responses, and this camera needs one for each request.

**Fix.** When a Stop needs a new login, a request that has been sent releases the login's locks, and awaits its response without
them. Other logins wait for the Stop. Stop now came after 1.0 s. The Stop's challenge may invalidate that request's nonce, so it is
repeated if it is refused. It also counts as a failed login if the Stop's is rejected, which keeps the account from locking.

**Tests.** `OnvifDeviceTest.SendsAStopThatNeedsANewLoginWhileAnotherRequestIsUnanswered`, `SendsAStopWhileANewLoginIsUnanswered`
and `AStopThatOvertakesARejectedLoginDoesNotLockTheAccount`.

**Rejected.** A login of its own for the Stop: on a camera with one current nonce, it would invalidate a login that is under way,
which then counts as a wrong password. Closing the slow request's connection: a move could then take effect after its last Stop.

**Limit.** A Stop still waits for the node's first login, and for one that follows two or more refusals at once, since more attempts
could lock the account.
