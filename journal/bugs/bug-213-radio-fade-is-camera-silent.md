# Bug 213: a radio fade of about 1 s was reported as `camera_silent`

**Found by** a model that tested the core of 0.6.0.

**Symptom.** Behind a relay with fades of 0.6 to 1.4 s, four healthy cameras had 8 such notices in 100 s.

**Cause.** The gateway took a late status that named no later block as proof that the source had paused. It knew only when
the status had arrived, and this one had waited out the fade.

**Fix.** That inference is deleted. The camera already reported a pause after 1 s without a frame, and now sends that status
at once. After a status that names no later block, the gateway waits for the report until the next block's deadline.

**Rejected on paper.** Subtracting the packet's age, which omits the radios' queues. A send time in the status, which would
keep the inference for older cameras.

**Tests.** `OverloadState.StatusThatWaitedOutAFadeDoesNotShowThatTheSourceIsSilent` and
`RadioPathTest.SourcePauseIsReportedWithoutWaitingForThePeriodicStatus` fail without the fix. Two older tests relied on the
inference, because their scripted camera never reported a pause. It now does, as late as a camera of 0.6.0.

**Cost,** by reading. Such a fade's notice comes up to 1.85 s after the last frame, where it came 1.4 s after the last block.
An older camera reports a pause up to 500 ms later, so a pause that it misses can briefly be called `no_route`.
