# 163: a slow camera was sent the token of a replaced preset

**Found by** a model that tested the steering fixes. The fix of bug 95 caused it; 0.5.0 is right.

**Symptom.** GetPresets took 0.3 s, and a preset was replaced in the camera's own web page. For up to 60 s the new name was
unknown, the old name turned the camera to the new preset, and `remove_preset` with the old name deleted the new one.

**Cause.** Any listing that took over 250 ms served every preset command for 60 s.

**Fix.** A command looks its name up again. It reuses a listing only if it repeats a command that expired in the last 10 s,
or if it has no time for a lookup and destroys nothing: a recall of a listed name, or a save of a new one. A saved preset
joins the listing; before, 3 of 5 recalls after a save expired on a camera that answers in 0.7 s.

**Tests.** `OnvifDeviceTest.ASlowCameraIsNotSentTheTokenOfAReplacedPreset` (failed without the fix), and
`ARecallWithoutTimeForALookupUsesTheLastListing`.

**Cost.** On a camera that answers in over about 0.5 s, removing or overwriting a preset may expire once.

**Open.** A recall on such a camera may still use a token that is up to 60 s old. Without the listing, 3 of 5 recalls
expired. Expected-failure test: `OnvifDeviceTest.ARecallWithoutTimeForALookupAvoidsAReplacedPreset`.
