# Bug 90: parameter sets keep saved footage from being exported

**Found by** a model that tested RTSP ingest. With 32 SPS ids, `export.mp4` gave 200 and no picture. Recovery points
without parameter sets gave 422.

**Cause.** An avcC record holds 31 sets. The recovery points of an intra refresh were never checked for theirs.

**Fix.** If the sets do not fit, the record gets only those of the first picture; every keyframe has all in band. Ingest
waits for the sets, and outputs start behind stored keyframes that lack them.

**Tests.** `RecoveryPointTest.ExportsAStreamThatHasUsedEverySequenceParameterSetId`,
`StartsAnOutputBehindStoredKeyframesWithoutParameterSets` and
`OmittedFrameTest.WaitsForTheParameterSetsOfAnIntraRefreshStream`.
