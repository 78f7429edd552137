# Review of the fixes of RTSP ingest for 0.7.0

By a model that wrote none of it: bugs 83, 86, 87, 151, 152 and 190. That model then wrote the fixes of its own finds, which
nobody else has checked.

## Found

Regressions: bugs 226 and 227 (from 151), 228 (from 152) and 229 (from 83). Also in 0.6.0: bugs 236 and 241.

## Tried on the real programs

- GStreamer's server and MediaMTX behind a proxy that stalled video by 4 s, let a queue grow by 25%, removed RTCP and
  RTP-Info, wrote a separator after each packet, or inserted bytes. No picture was garbled. Dates were right in all but
  two of these cases: GStreamer without RTCP and RTP-Info, stalled or queued. It gives each session's timestamps another
  origin, which is the open part of bugs 83 and 86.
- Cameras with one session, which answer a second with 401 (bug 229) or 453, ignore it, or end the first. The last three
  played.
- Queueing cameras that close the connection at a repeated PLAY, refuse it or stop their video: dates were right. With one
  that never answers it, 46 of 621 saved frames were dated 1 to 1.23 s late, against 26 of 672 with 0.6.0. No live frame
  was over 2 s old. This was not fixed: such a camera gives no usable reading (bug 86), but gets no parallel session.

## Replaced tests

| change | verdict |
| --- | --- |
| `DropsAnIntactPacketThatUnframedBytesFollow` by `StrayBytesTest` | Weaker. It tried few damaged frames, and accepted a check that is known to miss some. The expected failure is restored as `DropsAnIntactFrameThatOtherStrayBytesFollow`. |
| `SkipsAPacketWhoseFramingIsBroken`, unchanged | It had become weaker, since ingest could keep the packets that it skips. Now ingest keeps only those that a learned separator follows. |
| `DatesACachedGopWithSlowTimestamps` at 60 ms | Stricter. |
| `ClockReadingTest::play` records the reply's time | Right: `RtspSource::start_session` does the same. |

This review removed the tests of the two mechanisms that it undid: `CorrectsReportsThatAreAheadOfARunningRtpTime` (now an
expected failure), `KeepsTheAgeOfAQueueInACameraWhoseReportsWereCorrected`, and those that kept a frame by decoding alone.

## Undone fixes

Tests failed without the parallel session's reading (83, 86), the hold for the rate (87), the bridged step after a PLAY (152)
and the correction after joining a GOP (190). They also failed without the fixes of bugs 228, 229, 236 and 241, and when
ingest admitted an unlearned separator or ignored a failed verification (226).
