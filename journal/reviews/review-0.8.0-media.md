# Review of the fixes of RTSP ingest, steering and MediaMTX in 0.8.0

By a model that wrote none of it. It covers bugs 83, 86, 87, 151, 152, 197, 223, 236, 257, 269 and 272.

## Finds

| bug | origin | state |
| --- | --- | --- |
| 289: a right password counted as rejected, and no Stop was sent | the fix of 223 | fixed |
| 290: a latency of 0.6 s halved the live video | the fix of 87 | fixed |
| 291: LF padding lost video | the fix of 236 | two variants fixed, one open |
| 292: five failed logins | 0.7.0 has it too | open |
| 293: one lost packet hid a queue | a variant of 86 | a part of 86, since bug 297 removed the matching |
| 298: a transcoded path published an old frame | a variant of 272 | fixed |

An earlier case with slow timestamps and a looped clip also failed. It passes since the fix of bug 297.

## Tried without a find

Mock cameras on the real programs gave the same results as with 0.7.0 for B-frames at 5 frames a second, a slow start, a night rate
without readings, and LF behind each reply. So did five mock cameras while the node was paused at random. With those pauses, both
versions date a night rate without readings up to 2 s early.

Through MediaMTX, an RTSP reader, FFmpeg's recorder and HLS were tried with H.264 and H.265, B-frames, open GOPs and large keyframes,
and outages of 6 to 40 s. Copied paths gave no wrong or old picture. Six paths that lost their video together all resumed, and
`mediamtx.yml` was unchanged afterwards. After outages of 11 to 14 s, a recorder resumed between 1 s sooner and 2 s later than with
0.7.0, and had to retry refused requests. HLS at 1 frame a second did not start within 15 s in either version.

The earlier scripts of ingest and steering are right, except that of the open bug 152. No static scene was tried.

## Replaced tests

| test | verdict |
| --- | --- |
| The expected failures of 87 and 223 | As strict or stricter: the same input, and the promise asserted. |
| 236's, by `ReportsASingleByteOfPaddingAsStray` | Stricter: it adds a zero, and both splits. |
| 197's, by `IdrKeyframeTest` | Stricter, but for a new container. `C3` itself still gives no HLS of open GOPs. |
| `is_packet_kept` pauses after CR | Needed, since the packet now waits for the next byte. The assertions are the same. |
| `LearnsNoSeparatorOfOneByteButASpace` | It asserted bug 257. Its replacements keep the refusal of an irregular byte, and of a displaced one. |
| `test_mediamtx_resumes_hls_after_its_video_was_lost` | The old steps remain for a read-only directory, and the new ones are stricter. |

The fixes of 223, 236 and 257 and both parts of the third fix of 87 were undone, and a test of each failed.
