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

**Open.** Take a camera without readings that answers requests, sends its first frame 4 s after PLAY, and the rest in
real time. If it started slowly, its video is live and must play. If it queues, the video is 4 s old. Every byte and
arrival time is the same, in every session, so one answer is wrong. Treating it as old would refuse all on-demand
relays, so it plays. `TakesAStallBeforeTheFirstFrameWithoutReadingsForASlowStart` is the expected failure.

**Cost.** Reports that are wrongly 2 to 60 s ahead of the frames now keep a camera from being live.
