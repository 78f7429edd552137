# Bug 197: an H.264 camera with open GOPs gives no HLS

**Found by** a model that fixed RTSP ingest, from a lead. The deployment guide promised HLS for every camera.

**Cause.** MediaMTX starts an HLS segment only at an IDR picture, and such a camera sends recovery points instead. It shows
without Ridgeline. Version 1.17.1, the newest in conda-forge, was given a clip by RTSP, RTMP, SRT and MPEG-TS over UDP, in each
of its variants `mpegts`, `fmp4` and `lowLatency`. All 12 gave a playlist for closed GOPs, and none for open ones.

**Fix.** The new paths `hls/C3` and `watch/hls/C3` run `ridgeline watch --idr-keyframes`. It copies the video until an H.264 keyframe is no IDR
picture, and from then on transcodes it with an IDR picture for each keyframe. That covers intra refresh too. The other paths,
nodes, the archive and exports are unchanged.

**Tests.** `IdrKeyframeTest`, which compares each picture with the source's, and the deployment test
`test_mediamtx_gives_hls_of_open_gops_and_keeps_the_original`.

**Rejected.** Relabeling each recovery point as an IDR picture. That drops every GOP's leading pictures, garbles video if any
rewritten reference command is wrong, and cannot work for intra refresh.

Transcoding on `C3` itself was undone: MediaMTX serves one stream per path, so recorders would no longer get the camera's own video.

**Cost.** HLS of such a camera needs the new path, and one encoder on MediaMTX's host while it is read. If the stream starts at an IDR
picture, the leading pictures of its first open GOP are omitted.
