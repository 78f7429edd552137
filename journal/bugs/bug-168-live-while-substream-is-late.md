# Bug 168: `live` was true while no viewer got a picture

**Found by** a model that fixed bug 167, in two of three recorded load runs in overload. 13 answers called a camera live
while no viewer got any of its video, in one case for 5 s.

**Cause.** Any substream media counted: also blocks past their deadline, and frames that follow a lost block. The record does
not show which of these arrived. Both reproduce in virtual time.

**Fix.** Only media within its deadline counts, and early frames only if they continue the last block or start with a keyframe.

**Test.** `OverloadState.SubstreamThatNoViewerCanShowIsNotLive`. Four load runs with the fix had no such answer.
