# Bug 272: MediaMTX's readers get the last frame before an outage only at its end

**Found by** a model that tested the operator's tools. After an outage of 6 s, an RTSP client first got a frame that was 6.2 s old.

**Cause.** In the generated pipeline, FFmpeg's parser held each frame until the next one began. Its MPEG-TS demuxer does the same
for a frame of over 64 KiB, which has no PES length.

**Fix.** FFmpeg runs without the parser, and `ridgeline watch --terminate-frames` follows its output with a padding packet that
ends the last frame. No frame was then over 2.3 s old, with H.264, H.265 with B-frames, and frames of about 100 kB.

**Test.** `FrameTerminatorTest.LetsFfmpegReadALargeFrameBeforeTheNextOneBegins`.

**On the way.** Without the parser, FFmpeg would split frames of over 200 KiB, hence `-max_packet_size`. It also analyzed 32 frames
instead of 5 before it began; with `-probesize 32` it needs one.
