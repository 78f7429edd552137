# Bug 89: open GOPs and intra refresh are garbled after a gap

**Found by** a model that tested RTSP ingest. FFmpeg showed 6 and 36 garbled pictures.

**Cause.** Only an IDR clears an H.264 decoder. The order count wraps, so after about half of all gaps in an open GOP
the decoder took its old pictures for later ones. Dropped leading pictures were not the cause. An intra refresh needs
the missing pictures, and FFmpeg hides a refresh only after its start.

**Fix.** Outputs shift `frame_num` and the order count so that they continue across the gap. For an intra refresh they
state an equivalent sample aspect ratio, at which libavcodec restarts. The archive is unchanged.

**Tests.** `RecoveryPointTest.ResumesAnOpenGopWithTheSourcesPicturesInOrder`, `ShowsNoPartlyRefreshedPictureAfterAGap`
and `HidesNoPictureAfterAPauseOfAnIntraRefreshEncoder`.

**What failed.** An end-of-sequence or end-of-stream NAL unit changed nothing: 17 garbled pictures, against 0 with the
changed ratio.

**Cost.** After a gap, these outputs' headers differ from the camera's until the next IDR. The standard allows a new SPS
only at an IDR, and no decoder but FFmpeg's was tried.
