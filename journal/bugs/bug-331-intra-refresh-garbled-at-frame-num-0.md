# Bug 331: an intra refresh was garbled if it began at frame_num 0

- **Found by** a model that tested the outputs. 0.7.0 has it too. A variant of bug 89.
- **Symptom.** After a gap, 40 pictures were garbled in `live.ts` and in the export. So were an output that began there, and a snapshot.
- **Cause.** libavcodec starts as if it had decoded `frame_num` -1. At 0 it sees no gap, and allocates no substitute reference.
- **Fix.** There, outputs and snapshots shift `frame_num` by one. The finder's camera then had 0 of 272 pictures garbled.
- **Test.** `RecoveryPointTest.ShowsNoPartlyRefreshedPictureAtAnyFrameNumber`, which failed without the fix.
- **Limit.** FFmpeg still shows this fault of its own if it joins or seeks to such a point in the middle of an output.
