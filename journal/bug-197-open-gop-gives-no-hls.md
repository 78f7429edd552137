# Bug 197: an H.264 camera with open GOPs gives no HLS

**Found by** a model that fixed RTSP ingest, from a lead. The deployment guide promised HLS for every camera.

**Cause.** MediaMTX starts an HLS segment only at an IDR picture, and such a camera sends recovery points instead. It shows
without Ridgeline. Version 1.17.1, the newest in conda-forge, was given a clip by RTSP, RTMP, SRT and MPEG-TS over UDP, in each
of its variants `mpegts`, `fmp4` and `lowLatency`. All 12 gave a playlist for closed GOPs, and none for open ones.

**Fix.** The generated paths run `ridgeline watch --idr-keyframes`. It copies the video until an H.264 keyframe is no IDR
picture, and from then on transcodes it with an IDR picture for each keyframe. That covers intra refresh too. `original/C3`
is never transcoded. Nodes, the archive and exports are unchanged.

**Tests.** `IdrKeyframeTest`, which compares each picture with the source's, and the deployment test
`test_mediamtx_gives_hls_of_open_gops_and_keeps_the_original`.

**Rejected.** Relabeling each recovery point as an IDR picture. That drops every GOP's leading pictures, garbles video if any
rewritten reference command is wrong, and cannot work for intra refresh.

**Cost.** MediaMTX serves one stream per path, so RTSP and WebRTC readers of `C3` get the transcoded video too, and its host
runs one encoder for each such path that is being read. If the stream starts at an IDR picture, the leading pictures of its first
open GOP are omitted.
