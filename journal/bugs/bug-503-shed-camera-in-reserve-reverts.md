# 503: a shed camera in reserve mode reverts a harmless change

- **Found** by [a review](../reviews/review-fleet-trials-and-reserve.md), in the code. `TrialHealthTest.KeepsAHarmlessSettingOfAShedCameraInReserveMode` is expected to fail. It was not run on the programs.
- **Cause.** `VideoMonitor` counts the reserve mode as a proof of the main stream. A restart wakes the camera, and if the mesh then carries only its substream, the trial fails and the rollout halts.
  Smoke makes both likely at once, since weak relays make cameras shed.
- **Open.** Expecting only the substream would confirm a wrong source of the main stream, which loses footage. Excusing `congestion` would confirm a wrong rate of the camera node's radio.
  The leader could remember the last live quality, but a new leader has none, and shedding can begin while the camera is off.
