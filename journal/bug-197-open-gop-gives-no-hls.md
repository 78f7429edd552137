# Bug 197: an H.264 camera with open GOPs gives no HLS

**Found by** a model that fixed RTSP ingest, from a lead. The deployment guide promised HLS for every camera.

**Cause.** MediaMTX starts HLS only at an IDR picture, and such a camera sends recovery points instead. It shows without
Ridgeline: published by FFmpeg alone, a clip with closed GOPs gave a playlist in 2.5 s, and one with open GOPs none in 10 s.

**Open.** Nothing was tried. An output would have to transcode,
or drop each GOP's leading pictures and rewrite the reference commands of the rest.
`RecoveryPointTest.GivesHlsAnIdrPictureInAnOpenGopStream` is the expected failure.
