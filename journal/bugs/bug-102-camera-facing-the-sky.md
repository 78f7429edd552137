# Bug 102: a camera that looked at the sky counted as facing the spot

**Found** by a model that used the console in Chromium. Turning a tilted, zoomed camera to a spot showed only sky.

**Cause.** The map sent only a bearing, and `findSightings` ignored tilt.

**Fix.** A Turn row also levels the camera and zooms out. A camera faces a spot only if its rows can hold it. Sites have no
elevation, so the spot is taken to lie between 1 km below the camera and 200 m above it.

**Tests.** `web/tests/unit/map.test.ts`. The smoke report in `steering.test.ts` now starts with a camera that looks at the sky.

**The aborted preset.** Closing the panel sends `release`, which was also a stop. The camera node now lets a preset or an aim
finish; that change came with bug 97.
