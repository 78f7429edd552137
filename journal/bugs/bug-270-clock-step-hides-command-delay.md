# Bug 270: a forward step of the dispatcher's clock let a command start late

- **Found by** a model that tested the fixes of 0.7.0.
- **Symptom.** A preset reached the camera 3.35 s after the click, across a network outage.
- **Cause.** The console counts such a step as a suspension, so `sent_at` was in the future until the next status.
- **Fix.** `sent_at` counts from a clock that excludes steps and suspensions.
- **Test.** The second part of "tells the gateway when it sent a command", which failed without the fix.
- **Cost.** After the computer has slept, commands expire until the first status has arrived.
