# Bug 83: a stall before the first frame, or a constant delay, is not in the age

**Found by** a model that tested RTSP ingest. Video 3 to 4 s old was live.

**Cause.** Arrival times alone cannot tell these from a slow start, and five designs had tried. RTP-Info was not read.

**Fix.** A reading of the camera's clock is treated like a frame that arrived with that timestamp, so it can only make
frames older. Observing a frame is now separate from dating it, and held frames are dated by all evidence when they are
released. That replaced the corrections of held frames. If `rtptime` equals the first timestamp and there are no
reports, a repeated PLAY gives the reading. A catch-up under 3% now gets a new session; before that, the script had true
dates but no live frame.

**Tests.** `ClockReadingTest.KeepsTheAgeOfAStallBeforeTheFirstFrame`, `KeepsAConstantDelayAndReconnectsEverMoreRarely`,
`PlaysDespiteWrongReadings` and `UnderstatesNoAgeInRandomSessionsOfACameraThatStatesItsClock`. In 1,125 such random
sessions with right timestamps, the largest understatement was 383 ms, and two were over 250 ms.

**Second fix.** The first analysis called the rest impossible, but assumed that all sessions behave alike. If a camera
without readings takes over 1.5 s for its first frame, the node now opens a parallel session, whose timestamps count as a
reading if they are ahead. With a stall of 4 s in the first session, and no readings, 0 of 703 frames were misdated.
The test is `FindsAQueueWithoutReadingsByAParallelSession`. The first frames wait up to 3 s for it. A camera that ended
its first session for the second played after one reconnection, and was not asked again.

**Tried and undone.** Matching both sessions' pictures found a stall whatever the origin of their timestamps, but misdated
looped video (bug 297).

**Open, and no fix is possible** for a camera without readings that delays all its sessions alike. One camera waits 4 s for its
next keyframe, and is live. Another delays every frame by 4 s. `TakesAStallBeforeTheFirstFrameWithoutReadingsForASlowStart`
plays both, each with a parallel session, and asserts identical input before its expected failure. The answer that is safe for
both would refuse every camera that waits for its next keyframe, so it plays. A delay also stays hidden if each session has its
own origin of timestamps.

Other evidence, by reading only: the `Date` header and ONVIF's `GetSystemDateAndTime` give a clock that nothing ties to a
frame, and ONVIF's RTP header extension does so only in replay. The time from `SetSynchronizationPoint` to a keyframe could
show a queue behind the encoder, but needs ONVIF and a map from the URL to a profile. It was not tried.

**Cost.** Reports that are wrongly 2 to 60 s ahead of the frames now keep a camera from being live.

**Marked.** The input stays undecidable, so the answer now says so. `CapturedFrame::is_age_unverified` is set until the session has a
reading that is related to its timestamps and no copy of one. It reaches the API as `age_unverified`. The expected failure became an
assertion that every misdated frame has the mark (`VerifiesTheAgeOnlyByAReadingThatIsNoCopyOfATimestamp` has the other cases). The
archive's dates of such a camera are not marked, since that would mark all its footage. `watch` polls the API for the mark, and `live.ts`
and MediaMTX do not carry it; the next step is a flag in the stream's messages.
