# Bug 116: HLS never resumes after a camera's outage

- **Found by** a model that tested the clients and connectors.
- **Symptom.** After an outage of 14 s or more, every HLS request for that camera hung for good.
- **Cause.** MediaMTX drops a silent publisher, and 10 s later stops the path's command without answering the readers
  that arrived meanwhile. One of them is the path's only HLS muxer, so no later request starts the command.
- **Fix.** The generated `resume.sh` makes one RTSP request 12 s after a path loses its video, unless the path was
  stopped for lack of readers.
- **Test.** `test_mediamtx_resumes_hls_after_its_video_was_lost`.
- **Cost.** MediaMTX takes up to about 30 s longer to exit while that script runs.
- **Rejected.** A long `readTimeout`: the muxer would then serve its old segments as live for the whole outage. A short
  `runOnDemandCloseAfter`: it would stop the command between an RTSP client's DESCRIBE and SETUP.
