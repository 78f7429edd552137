# Bug 361: a moment of refused tokens during a command ends steering for 31 min (open)

- **Found by** a model that tested the fix of [bug 292](bug-292-password-change-during-command.md), which causes it.
- **Symptom.** A slow camera refuses four valid WS-Security tokens within 1.1 s. Every later command gets 409 until the backoff ends.
- **Cause.** The node sends no fifth token after four refusals.
- **Open.** A wrong password gives the same four refusals, and a fifth can lock the account, which stops the video too. The fix stays, since that is worse.
- **Test.** `OnvifDeviceTest.StopsSteeringAfterFourTokensWereRefusedForAMoment` is the expected failure.
