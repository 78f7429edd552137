# Bug 288: a wired partition left the console's thumbnails stalled

- **Found by** a model that tested the fix of bug 252. A remainder of it.
- **Symptom.** With two gateways on one side and the camera on the other, the overview showed it as stalled in 40 of 40 samples.
- **Cause.** Thumbnails ignored every CameraLocation.
- **Fix.** They follow one that names a gateway which theirs does not reach, and refresh there while that lasts. The script then
  had 40 current samples.
- **Test.** "refreshes from another gateway only while that is beyond a partition", which failed without the fix.
- **Limit.** The console's list of cameras still comes from its active gateway, where `live` is false.
