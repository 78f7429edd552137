# A preset without a turn withholds the pose (fixed; 381 remains)

- **Found by** the console's test of presets, which zoomed in and then recalled Home. For a while the test panned first, which hid it.
- **Symptom.** If a camera had not panned since its node started, and a recalled preset needed no pan, its pose stayed unknown until it panned.
- **Cause.** `PositionVerifier` cannot tell that from a camera that always reports pan 0, and withholds the pose rather than give a wrong one.

## Options

Only the last was built. The others were rejected by counterexample.

- **The preset's position from `GetPresets`.** A camera with a constant position may store that constant in its presets. It then gives the
  same responses as a healthy camera whose presets all have the current pan, which is the console test's case. Another preset with a different
  pan proves nothing either: it may be a factory default, or older than the sensor's failure. The field is also optional.
- **The position at which this node saved the preset.** It does not cover Home, or any preset from before the node's start.
- **`MoveStatus`.** It is optional, and a camera without feedback may always report `IDLE`.
- **A test move at the node's start.** It moves cameras that nobody steers, and cannot restore the view of one without feedback.
- **A test move after the recall (`PanProbe`).** If the pan has never changed 1 s after a recall, the driver pans at 5% speed until the
  coordinate changes, for at most 1 s. It then looks up the preset and recalls it again, which restores the view with or without feedback.
  The verifier's rule is unchanged: only a changed coordinate gives the pose back. The move is continuous, because some cameras echo the
  target of an absolute one. An uninterrupted probe is not repeated until the node restarts.

## Results

In virtual time, a healthy camera has no unknown and no wrong pose after the recall, also with a motor delay of 700 ms, jitter, a latency of
300 ms, or a position that is updated only at rest. A constant position gives no pose at rest, and the camera ends at the preset
(`PtzDriverTest.APresetThatNeedsNoPan*`, `AConstantPositionIsProbedOnce*`, `*PanProbe*`). No physical camera was used.

Two first attempts failed:

- A release stopped the probe's move before the coordinate had changed. A release now lets the probe finish.
- At a latency of 700 ms, an operator's next recall waited for the probe's request and expired (`ASlowCameraRecallsAPresetAtTheFirstAttempt`).
  Above 400 ms the probe now starts after 5 s, and the pose is unknown for part of that time. This makes the collision rarer, not impossible;
  the console and `ridgeline steer` repeat such a command once.

## Open

- **381.** An operator's motion without a pan, or the preset's removal, cancels the probe, because a second recall would undo the motion or
  fail. The pose is withheld until the next recall or pan (`ARecallThatIsInterruptedBeforeThePanProbeKeepsThePose`). A probe that pans out and
  back would decide it, but would leave a camera without feedback slightly off its view.
- A camera whose motors ignore 5% speed stays without a pose until it pans. Check the speed on physical cameras.
- A preset that is saved during the probe's move includes that move's offset.
