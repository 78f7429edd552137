# Bug 269: an HLS player stays frozen after an outage

**Found by** a model that tested the operator's tools. After a radio outage of 17 s, MediaMTX's own HLS page stayed frozen for
about as long as it had played before.

**Cause.** MediaMTX drops a silent publisher after 10 s, holds the player's request, and then answers it from a new muxer whose
segment numbers start again. hls.js waits for its old number, and starts again only after three failed requests in a row.

**Fix.** `resume.sh` blocks a path that has lost its video for 7 s, by editing `mediamtx.yml`, which MediaMTX reloads. Requests
fail at once meanwhile. The blocked path's `runOnInit` undoes the edit, also after a restart. After outages of 11, 14, 17 and 28 s,
the picture was 2 s old within 8 s of the camera's return.

**Test.** `test_mediamtx_resumes_hls_after_its_video_was_lost` requires the failed requests and the restored file.

**Failed on the way.** Recreating the path once failed only one request, which the player repeated.

**Cost.** No reader can start in those 7 s. If the directory is read-only, bug 116's fix applies instead, and the player still freezes.
