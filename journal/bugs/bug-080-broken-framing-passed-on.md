# Bug 80: broken interleaved framing is passed on as video

**Found by** a model that tested RTSP ingest. A reply inside a packet garbled 190 of 450 pictures.

**Cause.** The reader trusted each packet's length, and skipped the displaced bytes as stray.

**Fix.** A packet is dropped if it contains an RTSP start line or the header of another packet with its SSRC, or if
bytes other than padding follow it. Stray bytes that arrive later count as a loss.

**Tests.** `RtspSessionTest.SkipsAPacketWhoseFramingIsBroken` inserts a reply, and truncates the packet, at every
offset. Also `ReportsALossIfStrayBytesFollowAPacketLater`.

**Cost.** Random bytes between two intact packets cannot be told from the end of a packet whose length is too short, so
they now cost the rest of a GOP. Zeros and line ends cost nothing.
