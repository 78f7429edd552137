# Bug 346: after a gateway's restart, a dark steerable camera passed for a fixed one

- **Found by** a model that tested the console. 0.7.0 has it too.
- **Symptom.** A camera that was turned to 90° and went dark had "Bearing 270°", its direction at pan 0, and did not count as facing a spot that it had recorded.
- **Cause.** A gateway knew only from a camera's reports that it is steerable.
- **Fix.** `provision` writes `steerable` into the gateways' sites, and `/sites` passes it on. Without a report, the console gives such a camera no direction.
- **Tests.** "gives a steerable camera no direction before its first report" in `steering.test.ts`, which failed without the fix, and `ProvisionTest.ASteerableCameraNeedsItsWholeCalibration`. The script passes.
- **Cost.** A gateway of 0.7.0 rejects the new key, so the gateways are upgraded before `provision` runs.
