# 292: a password change during a command can lock a slow camera's account

**Found by** a model that tested the fix of bug 223. 0.7.0 has it too.
**Symptom.** A mock camera answers in 0.6 s, and its password changes just before a Stop. It counted 5 failed logins.
**Cause.** The limit of three pending requests (bug 220) does not count commands. One new login follows the four refusals.
**Tried.** With a limit of two, pictures lost their pose, and two of the driver's tests failed.
**Rejected.** Omitting the login after four refusals would end steering for 31 min whenever a nonce expires at that moment.
Making the command wait for a response is bug 198.
**Fixed for tokens.** After four refusals, a WS-Security token is sent only if the clocks' offset has changed, since it would otherwise
be the same login. `OnvifDeviceTest.SendsNoFifthTokenIfACommandOverlapsThreeRejectedRequests` failed without this, and
`LogsInAgainIfAClockStepHasFailedFourRequests` covers the other case.
**Cost** (bug 361). A camera that refuses four overlapping valid tokens for a moment cannot be steered for 31 min, or until the node
restarts. A locked account would stop its video too.
**Open** for HTTP authentication. A camera may answer an expired nonce and a wrong password alike, with a new nonce and without `stale`.
`OnvifDeviceTest.FailsFiveDigestLoginsIfACommandOverlapsThreeRejectedRequests` is the expected failure.
