# Bug 37: drops in a radio's short queue raised redundancy

**Found by** a model that tested the mesh. Without link retries and with a queue of 32 frames, cameras sent 4.1 to 4.7 bytes
per byte of video, and 16 to 20% of blocks were live.

**Cause.** The pacer let the radio's queue exceed its capacity, and only a drop in the node's own queue marked packets.

**Fix.** A full queue drops the last frames of a batch, while fades take the first as often. `OverflowDetector` tracks that
bias. At an overflow the node marks its packets as congested, lowers its rate by 3%, raises it slowly for 2 s, and stops
lengthening batches for 30 s. The script sends 1.08 bytes per byte, with 100% of blocks live.

Without the slow increase, the test lost 13% of its packets with a queue of 16 frames, and 17% with 8.

**Test.** `ShortRadioQueueTest`, with 8 to 32 frames.

**Limit.** The first 21 overflows are needed as evidence, and still count as radio loss.
