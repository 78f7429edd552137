# Review of RTSP ingest and remuxing

A model that wrote none of it reviewed the fixes of bugs 79 to 93, 125 and 135.

## On the real programs

These gave the camera's pictures, without a skipped frame, in live video and in the export:

- All 16 cases from earlier rounds, before and after this review's fixes.
- MediaMTX 1.17.1 fed by FFmpeg (permanent, on demand, with absolute timestamps), and GStreamer's server, also with
  H.264 and H.265 open GOPs.
- Sender reports whose wall clock is unset, zero, frozen, stepped, in whole seconds or in wrong units, or whose RTP time
  is 1 s ahead or 5 s behind.
- 10 more combinations of mock quirks, and four files from other encoders.

It found four regressions from 0.5.0 (bugs 149 to 152) and one older bug (153). Slow timestamps with reports that follow
the wall clock look like a queue, and lose frames as with 0.5.0. VLC's server was not tried: it refuses to run as root.

## Tests without their fixes

24 parts of the fixes of bugs 81, 84, 85, 88, 91, 92, 93 and 135 were disabled one at a time. For 19, a test failed.

| part | result | change |
| --- | --- | --- |
| 88: reports are no longer expected after 70 s | no test failed | `MeasuresSlowTimestampsWithoutReportsOnceTheReportsHaveStopped` |
| 93: a session that ends inside a frame is damage | no test failed | `ReportsASessionThatEndsInsideAFrameAsDamage` |
| 92: three ways to refuse a request | the tests hung | The scripted camera stops accepting connections. |

Each of these five now makes a test fail.

## Replaced tests

- `FollowsADriftingClockForHours`: **accepted.** It required 1% to be forgiven without readings, and the same packets
  come from a growing queue, which is bug 81. With reports, the replacement keeps every rate and limit. Without them it
  is weaker for slow clocks (700 ms and a new session, instead of 250 ms and none), as it must be, and also bounds the
  understated age. On the real programs, a clock that was 1% slow had 1,950 of 1,950 frames live in 80 s.
- `RelabelsACraPictureSoThatItResetsTheDecoder`: **accepted.** It required the change of bytes that is bug 135. The
  replacement is stricter: it checks the output's NAL unit types with and without a gap, and the pictures. It fails if
  ingest relabels every CRA picture, and if an output relabels its first.
