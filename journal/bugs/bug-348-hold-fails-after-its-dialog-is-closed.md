# Bug 348: a hold that failed after its dialog was closed was never reported

- **Found by** a model that tested the console. 0.7.0 has it too.
- **Symptom.** On a dead line, the operator submitted a hold and closed the dialog. The footage was not held, and nothing said so.
- **Cause.** The error went to the closed dialog.
- **Fix.** It raises an alert, as a failed export does. A late success no longer closes another dialog.
- **Test.** "reports a hold that fails after its dialog is closed" in `playback.test.ts`, which failed without the fix. The script passes.
- **Cost.** None.
