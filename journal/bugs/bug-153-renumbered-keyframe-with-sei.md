# Bug 153: a renumbered keyframe that starts with SEI is dropped

**Found by** a model that reviewed the fixes of RTSP ingest and wrote none of them. A mock camera restarted its sequence
numbers at each keyframe, and sent an SEI before the SPS. 0 of 250 frames were live, also with 0.5.0.

**Cause.** After a restart of the numbers, only a parameter set, a delimiter or an IDR slice could start a keyframe.

**Fix.** So can a prefix SEI. The frame must still be a keyframe with its first slice. The script has 250 of 250 frames.

**Test.** `ReconnectionTest.KeepsARenumberedKeyframeThatStartsWithSei`.
