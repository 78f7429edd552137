# Bug 79: omitted frames garble the rest of a GOP

**Found by** a model that tested RTSP ingest. One omitted P frame gave 78 garbled pictures from two holes, and 400 ms in
a stream with reordering 52, with no gap.

**Cause.** Loss was inferred from holes of 100 ms in the dates, and only without reordering.

**Fix.** `ReferenceTracker` parses slice headers: H.264's `frame_num` must continue, and each picture that an H.265
reference picture set uses must be present. That also applies to files. The timestamps now decide only whether a hole
hides a wrap of those counters. Both scripts give 0 garbled pictures.

**Tests.** `OmittedFrameByEncoderTest.DeliversOnlyTheEncodersPictures`, for six encoder settings and five holes each,
and `OmittedFrameTest.KeepsEveryFrameOfAnOpenGop`. Five clips from other encoders gave no false damage in 700 frames
each.
