# 289: a preempted request invalidated a Stop's new login

**Found by** a model that tested the fix of bug 223, which caused it.
**Symptom.** A mock camera answers in 0.3 s and has one current Digest nonce, which expires during a move. It got no Stop, and
steering was refused for 31 min with the right password. 0.7.0 stopped 8 of 8 moves.
**Cause.** The Stop logged in while other requests were unanswered. Their refusals replaced its nonce, and its own refusal
counted as a wrong password.
**Fix.** A login that a preempted request may have invalidated is tried once more. To stay within four failed logins, only one
request is preempted, and only while at most two have been or may be refused. After a preempted login, the Stop asks for its
challenge without credentials. Now 8 of 8 moves were stopped, and bug 223's script still has its Stop after 1.0 s.
**Test.** `OnvifDeviceTest.RetriesAStopWhoseNonceThePreemptedRequestHasInvalidated`.
**Cost.** A Stop that needs a new login waits for the responses if several other requests are unanswered, as in 0.7.0.
