# Bug 123: a short skip garbled an open GOP

**Found by** a model that recorded clients' requests under faults. 4 of 12,135 pictures of `watch --video` on a slow
line matched no source picture.

**Cause.** The muxer inferred gaps from headers, and missed a skip of under 100 ms at the end of a block.

**Fix.** The playout marks each piece that does not continue the previous one. The script then found 0 of 11,385.

**Tests.** `LiveMuxingTest.DropsLeadingPicturesAfterTheUnfinishedEndOfABlock`.
