# Bug 337: the list of presets omitted one if another was removed meanwhile

- **Found by** a model that tested steering. 0.7.0 has it too.
- **Symptom.** With 30 long names, the answer was 200 and lacked a preset that nobody had touched.
- **Cause.** Each page came from a new listing in the camera, by index.
- **Fix.** Pages overlap by one name. If that differs, the gateway starts again, and after two restarts it answers `steering_failed`. Nodes are unchanged.
- **Test.** `SteeringApiTest.ListsEveryPresetOrFailsIfOthersAreRemovedBetweenThePages`, which failed without the fix.
