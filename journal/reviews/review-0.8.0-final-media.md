# Review of the fixes for ingest, outputs, the console, steering and alerts

A model that wrote none of the fixes tested commit fb658fe on the real programs, and compared it with the code before them.

- **291.** Its four scripts pass. With four slices and 42 to 155 bytes inserted near slice ends that displaced CR or LF, no picture was garbled, with CABAC or CAVLC,
  also after LF had been learned (CABAC). LF behind an inner slice or its first packet cost four GOPs; a line end behind a delimiter or an aggregate cost none.
  A byte inserted into the RTP header of a packet that ends in 80 0A garbles video (bug 359, a regression; 0.7.0 has it). H.265 was not tried.
- **329.** Its script passes. Over four outages, `hls/` and `watch/hls/` resumed each time with no garbled picture, with B-frames, and with delimiters and no B-frames. Only FFmpeg read them.
- **331.** Both scripts pass. With CAVLC, and with a GOP of 32, four gaps and twelve exports each as MPEG-TS and MP4 had no garbled picture.
  With B-frames, each gap is followed by 18 garbled pictures (bug 360, also in 0.7.0).
- **317.** A key typed while the page was busy with a changed address reached the new view in 15 of 15 trials, against 0 before.
- **318.** With the lists delayed by 4 s, the map said "Loading…" and carried out a search afterwards. Typed coordinates wait for the lists too.
- **330.** Its script passes. Live video and eight recorded moments of open GOPs, with and without a B-pyramid, gave only pictures that equal FFmpeg's. Intra refresh gave its notice and no picture.
- **345.** During six exports the header and the map showed a dark camera. The script had to wait for three downloads instead of six. Seven exports all completed, and four that failed
  were reported and released their locks. "Camera states are outdated" appeared while requests failed, and went afterwards.
- **346.** Its script passes. The new key `site.steerable` stops a gateway and `provision` of 0.7.0 (bug 362).
- **347, 348.** Their scripts pass. Five running or queued exports all completed after their gateway hung.
- **292.** After a password change the camera counted four failed logins, against five before. Steering recovered from clock steps of 8 s and 1 h.
  A camera that refuses four valid tokens within a second now cannot be steered until the backoff ends (bug 361, a cost of the fix).
- **337.** Its script passes. Lists of 0 to 31 and 256 names of 64 bytes, 200 equal names, non-ASCII names and 1024 names were exact.
- **340.** Not fixed in that commit: no gateway code calls `record_camera_block`.
- **341.** Its script passes. Without 340's fix, a firing alert resolves if the cameras restart while the archive is down (bug 358, a regression).
- **342.** Its script passes.

The expected failures of 291 and of 292 with tokens became ordinary assertions, which is stricter. No other assertion was removed.
