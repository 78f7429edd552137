# Bug 360: an intra refresh with B-frames is garbled after a gap

- **Found by** a model that tested the fix of bug 331. It is older than that fix.
- **Symptom.** After a gap, FFmpeg showed 18 partly gray pictures, live and in exports. An export that begins at a recovery point is right.
- **Cause.** After a gap, an output makes libavcodec restart, so that it hides the refresh. The restart keeps the pictures that wait for reordering. Their output seems to mark the stream as recovered, and
  everything after them is shown. With FFmpeg 5.1 and x264's two B-frames, at six recovery points:

  | restarts at the recovery point | partly refreshed pictures |
  | --- | --- |
  | 1, without B-frames | 0 |
  | 1 | 18 to 20 |
  | 2, with one extra copy of its picture | 19 to 21 |
  | 3, with two copies, which push out both held pictures | 0 |

- **Why it is not fixed.** In the middle of a stream, libavcodec releases a held picture only when it decodes another. Copies would put pictures into exports that the camera never took, at invented times,
  and decoders that hide nothing would show them. Restarting on the next real pictures instead discards the refresh that they begin, and so hides a further period of good footage.
  Re-encoding from the gap on, as HLS does, would end the exports' bit-exactness.
- **Tried.** Leaving the counters as the camera wrote them, instead of continuing them, gave the same 18 pictures.
- **Open.** `RecoveryPointTest.ShowsPartlyRefreshedPicturesAfterAGapWithBFrames` is the expected failure.
