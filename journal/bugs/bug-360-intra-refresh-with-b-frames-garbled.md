# Bug 360: an intra refresh with B-frames is garbled after a gap

- **Found by** a model that tested the fix of bug 331. It is older than that fix.
- **Symptom.** After a gap, FFmpeg showed 18 partly gray pictures, live and in exports. An export that begins at a recovery point is right.
- **Cause.** Unknown. The pictures that the decoder holds for reordering may keep it from hiding the refresh.
- **Tried.** Leaving the counters as the camera wrote them, instead of continuing them, gave the same 18 pictures.
- **Open.** `RecoveryPointTest.ShowsPartlyRefreshedPicturesAfterAGapWithBFrames` is the expected failure.
