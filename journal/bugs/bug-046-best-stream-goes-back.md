# Bug 46: the best stream went back in time

**Found by** a model that recorded clients' requests under faults. Returns to the main stream repeated up to 0.6 s, and
the timestamps ran up to 4.9 s ahead.

**Cause.** The substream arrives first, so it had been played past the main stream's keyframe. The muxer added each
overlap to its timeline.

**Fix.** The substream is delayed by 0.7 s, or up to an age of 1.7 s while a slower main stream arrives, and the main
stream takes over only at a keyframe after the last frame played. The muxer times a switch by the camera's monotonic
clock, from the previous block's target. The first version fell back again whenever the main stream was 0.7 s behind; it
now stays while that stream arrives. Waiting for the next keyframe without a delay was rejected: the camera can stop its
substream before then. The scripts found no step back in 96 and 60 switches, and leads of 0.0 s.

**Tests.** `PlayoutTest.ReturnsToALateMainStreamWithoutGoingBack`,
`StreamSwitchTest.TimestampsFollowTheCaptureTimeThroughOverlapsAndUtcSteps`.
`PlaysTheSubstreamOnlyWhileTheMainStreamIsAbsent` expects the same frames, two of them later.

**Cost.** The substream of `best` is 0.7 s later. The players' pictures were 0.5 to 1.3 s old after the script's
overload.
