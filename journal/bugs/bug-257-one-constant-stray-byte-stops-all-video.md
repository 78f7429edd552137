# Bug 257: one constant byte behind each packet stops all video

**Found by** a model that tested RTSP ingest. With 0xFF behind every intact packet, no frame was live or saved.

**Cause.** No separator of one byte but a space was learned, because a packet's displaced last byte would equal it too often.

**Fix.** That holds only for a packet that would otherwise have no separator. One byte is now learned like any separator, and is
accepted while it follows every packet with the same marker bit. A displaced byte then makes a run of two.

**Tests.** `PaddingTest.KeepsEveryFrameIfOneByteFollowsEveryPacketOrEveryFrame`, `DropsAPacketWhoseDisplacedByteEqualsTheSeparator`
and `StrayBytesTest.KeepsNoFrameThatAnIrregularByteFollowsButASpace`. A byte that follows only some frames is bug 151.
