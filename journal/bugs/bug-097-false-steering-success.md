# 97: steering reported success for what it did not do (and the server's side of 102)

**Found by** models that tested steering and the console.

**Symptom and cause.** A zoom right after an aim sent the camera back, because omitted angles came from the last sample.
A bearing beyond the pan range was clamped silently. A camera without Stop got only Stop. Closing the console's panel
aborted a preset, because `release` was a Stop.

**Fix.** Omitted angles come from the unfinished aim's target. A preset's target is unknown, so an aim without a bearing
fails until the camera rests. A bearing out of range fails, as does a tilt that the picture cannot show. A refused Stop
is followed by a move with zero velocity. `release` stops only a continuous move.

**Tests.** `PtzDriverTest.AnOmittedAngleKeepsThatOfAnUnfinishedAim`, `NeitherAZoomNorAReleaseAbortsAPreset`,
`RefusesAnAimBeyondThePanOrTiltRange`, and `OnvifDeviceTest.StopsWithZeroVelocityIfTheCameraHasNoStop`. All failed on the old
sources.

**Rejected.** Refusing every tilt out of range: the map asks for tilt 0, which a dome that ends at -2° shows well.

**Cost.** A program that used `release` to halt an aim must send `stop` first.
