# Bug 166: a healthy camera was reported as `camera_silent` in overload

**Found by** a model that reviewed the exports, in a recorded load run: 4 of 383 stall notices. In three more runs of that
seed, one had 8 such notices, all for a camera of 1 frame per second as an overload began. Two had one such `missing`
event in `ridgeline watch --stream substream`.

**Cause.** There were two. The gateway took a status that came 700 ms after the last block, and named no later one, as proof
that the source had paused, although a slow source's next frame was not yet due. 0.5.0 has the same rule. And a client of
only the substream blamed the source for a block that had begun to arrive but never completed.

**Fix.** The status must come at least 200 ms after the next block was due. The client gives an incomplete substream block
the cause that the gateway sent with its frames.

**Tests.** `OverloadState.StatusBetweenTheFramesOfASlowSourceDoesNotShowThatItIsSilent`, `SlowSourceThatMissesAFrameIsSilent`
and `SubstreamBlockThatNeverCompletesDoesNotShowThatItsSourceIsSilent`. Four load runs with the gateway's fix had no such
notice among 1,139. The client's fix ran only in virtual time.

**Limits.** A status that the radios delayed still gave this cause, so the fix of bug 213 deleted the gateway's rule. By
reading, a substream of which nothing arrives while the main stream does can still give it.
