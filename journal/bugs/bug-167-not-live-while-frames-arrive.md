# Bug 167: `live` was false while a camera's frames arrived in time

**Found by** a model that reviewed the exports, in a recorded load run in overload: 6 of 9,498 answers, and 1 of 2,820 on
0.5.0. One of three more runs of that seed had two.

**Cause.** Only whole blocks of the main stream counted. A block that took over 1 s to complete was a stall in `/cameras`,
while viewers of early frames were shown its frames and got no notice.

**Fix.** Early frames that continue the last block, or start with a keyframe, keep the camera live for as long as they defer
such a viewer's notice. Viewers of whole blocks still get theirs.

**Tests.** `OverloadState.CameraIsLiveWhileTheFramesOfItsNextBlockArriveInTime`,
`FramesAfterALostBlockAreLiveOnlyFromAKeyframeOn` and `FramesPastTheirDeadlineAreNotLive`. Four load runs with the fix had no
such answer.

**Cost.** A gateway gets early frames only for its own subscribers, so two gateways can briefly differ in `live`.
