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

## Check of bugs 226 to 229, 236 and 241

By another model, which wrote none of those fixes. It found and fixed bug 248, and fixed the displaced `$` (236) and the
unanswered PLAY (86). Nobody else has checked these three changes.

| change | verdict |
| --- | --- |
| `StrayBytesTest`, rewritten | Right. The old tests required keeping any frame that decodes, which is bug 226. The new ones are stricter on damage: 288 cases, compared byte by byte. The lost promise is an expected failure. Bytes inserted into an RTP header have no case any more, but that packet is now dropped unread. |
| `CorrectsReportsThatAreAheadOfARunningRtpTime`, now an expected failure | Right: bug 228's camera sends the same data. It has 1 of the 27 cases, and bug 152 is listed as open. |
| `KeepsTheAgeOfAQueueInACameraWhoseReportsWereCorrected`, removed | Right: no report is corrected any more. |
| `KeepsAReportedDelayWhateverARepeatedPlayStates` | Only the name changed. |

This check changed one test helper. If `is_packet_kept` splits its data right after a `$`, the camera sends the rest after
a pause, because the packet now waits for it. The assertions are the same.

**Background verification.** No data race or lifetime error was found. The task owns a copy of the verifier and its own
decoders, and the future's destructor joins it. The parallel session's task uses only members that outlive its future.
`LearnsTheSeparatorInTheBackground` passed 11 times each with ThreadSanitizer and AddressSanitizer, which instrumented the
detector, the verifier, `RtpStream` and the NAL unit code, but not libavcodec.

**Real programs.** Bug 236's script had 0 of 164 pictures garbled. A camera that never answers a repeated PLAY had no
misdated frame at 60% or 80% of real time, after a stall of 4 s, or with timestamps that are slow by a third. The scripts
of bugs 226 to 229 and 241 were not run again.

**Undone fixes.** Tests failed when a failed verification was ignored (226), and without the check for bursts (241).

## Later work on these leads

- GStreamer without RTCP and RTP-Info: a growing queue is now found (bug 86). A stall of 4 s still misdates every frame
  (bug 83).
- The scripts of bugs 226 to 229 and 241 were run again, and found the product right.
- Bytes in an RTP header have a case again: `StrayBytesTest.DropsTheRestOfTheGopAfterBytesInAnRtpHeader`.
