# ONVIF: a constant position, the wrong channel, and presets that could not be recalled

Found by a model that tested steering against mock cameras. No physical camera was used.

## A position that does not follow the motors

- **Symptom.** A camera that always reports 0 gave a pose at rest that was 80° off, live and in the archive.
- **Fix.** `PositionVerifier` compares each axis with the accepted commands. A coordinate that should have changed gives no pose
  at rest until it does, or until an aim at it has had 10 s. That also covers one dead axis, a sensor that freezes later, and a
  camera that reports only its last absolute target. The state is on the disk, since a restart would otherwise publish the constant again.
  A status with an `Error` gives no position, unless its text is a form of "no error".
- **Rejected.** Trusting an axis for good once it has moved misses a sensor that freezes. Publishing no pose before a first motion
  would blind every camera that nobody steers. A test move at boot would turn the camera away from a fire.
- **Cost.** A second push against a limit inside ONVIF's range looks like a frozen sensor, so the pose is withheld until the camera moves back.
- **Open.** Before any motion that the node sees, a constant cannot be told from a camera at rest. A command that timed out counts as
  not applied. A preset is checked only while the pan sensor has never responded, and [a probe](preset-at-rest-withholds-the-pose.md) then tests it.
- **Tests.** `PtzDriverTest.AConstantPosition*`, `AnAxisThatFreezes*`, `CommandsThatNeedNotChangeThePositionKeepThePose`,
  `SteeringMeshTest.AStalePosition*` and `OnvifDeviceTest.GivesNoPosition*`.

## Channels

The first profile with PTZ was used. If the profiles have several video sources or PTZ nodes, the node now compares their stream URIs
with `video_source`: the path and its parameters must match, and the host and port only break ties, because of NAT. Many cameras announce
other URIs than their manuals give, so without a match the node refuses, and lists the values for `onvif_profile`. Devices with only
the Media2 service work too (`SteersTheChannelOfTheVideoSource`, `SteersADeviceThatHasOnlyTheMedia2Service`).

## Presets

Names that were equal, equal in their first 64 bytes, empty, or had a control character could not be recalled. Each now gets a unique
name that the API accepts (`GivesEveryPresetAUniqueNameThatTheApiAccepts`).
