# 163: a slow camera was sent the token of a replaced preset

**Found by** a model that tested the steering fixes. The fix of bug 95 caused it; 0.5.0 is right, but starts recalls late.

**Symptom.** A preset was replaced in the camera's own web page. For up to 60 s the old name turned the camera to the new
preset: in 3 of 4 recalls on a camera that answers in 0.7 s. At first `remove_preset` also deleted the new one.

**Cause.** A command has 1 s, and waited for a pending GetStatus before its GetPresets. To fit, it reused an old listing.
The first fix limited that to recalls without time for a lookup; without any listing, 3 of 5 recalls expired.

**Fix.** The listing is gone. Every preset command looks its name up, and no longer waits for GetStatus (bug 199), so the
lookup fits. If it still does not, the command expires with `Retry-After: 0`, and the same command may use that one
lookup for 3 s. The console and `ridgeline steer` repeat it once.

| mock camera | first API recall applied | after one repetition | wrong preset, 0.6.0 | now |
| --- | --- | --- | --- | --- |
| 0.45 s | 8 of 8 | | 1 of 4 | 0 |
| 0.7 s | 8 of 8 | | 3 of 4 | 0 |
| 0.7 s, one request at a time | 3 of 8 | 8 of 8 | 3 of 4 | 0 |
| 1.2 s | 0 of 8 | 8 of 8 | 4 of 4 | 0 |

**Tests.** `PtzDriverTest.ASlowCameraIsNeverSentTheTokenOfAReplacedPreset`, `ASlowCameraRecallsAPresetAtTheFirstAttempt`
and `OnlyAPromptRepetitionUsesTheLookupOfAnExpiredCommand`.

**Rejected.** Polling GetPresets only shortens the window, and loads a slow camera. A repetition by the gateway would start
an API command after its second.

**Cost.** The last two rows: 0.6.0 applied 8 of 8 at once, after a listing. ONVIF has no conditional recall, so an edit
between a lookup and its command is still unseen.
