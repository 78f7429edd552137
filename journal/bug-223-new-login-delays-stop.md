# 223: a Stop that needs a new login waits for a slow request

**Found by** a model that tested the fix of bug 198. 0.6.0 has it too. **Open.**

**Symptom.** A mock camera accepts each Digest nonce once. Behind a GetStatus of 2.5 s, Stop came 3.3 s after the move's last
command, not 1 s. The camera's own timeout of 2 s still applies.

**Cause.** A new login excludes all other requests, and this camera needs one for each request.

**Considered, not built.** A login of its own for the Stop. On a camera with one current nonce, its challenge would invalidate
a login that is under way, which then counts as a wrong password and blocks steering for minutes.

**Expected-failure test.** `OnvifDeviceTest.SendsAStopThatNeedsANewLoginWhileAnotherRequestIsUnanswered`.
