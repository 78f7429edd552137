# Bug 236: a packet's displaced last byte passes for padding or a message

**Found by** a model that reviewed the fixes of RTSP ingest and wrote none of them. With one byte inserted near the end of
every tenth frame, 9 of 184 live and saved pictures were garbled, also with 0.6.0.

**Cause.** The fix of bug 80 took a space, CR, LF or zero behind a packet for padding, and a letter such as `A` or a `$` for
the start of a message or a packet. A packet often ends with one of these bytes.

**Fix in 0.7.0.** A space is a stray byte until it is learned as the camera's separator. A packet waits until the bytes behind
it are a message's whole first word, or more than a `$`. CR and LF stayed open, since a camera that pads with them sends the
same packet.

**Fix.** One packet cannot tell the two cameras apart, but a session can. A single CR, LF or zero is now stray too, until
it is learned: by decoding, or by following eight consecutive frames. Zeros are also proven by a run of two, or by one behind
a frame, since no NAL unit ends with a zero. `StrayBytesFilter` holds packets for up to 1 s meanwhile, so a camera that pads
loses nothing. With a byte inserted into every packet that ends in CR, LF or zero, 0 of 580 saved pictures were garbled,
against 40 of 620 with 0.7.0. A camera with LF behind every packet had 615 frames saved in the same 25 s, and none misdated.

**Tests.** `PaddingTest`, `StrayBytesTest.LearnsPaddingBehindEveryFrameWithoutADecoder`, `DelaysNoKeyframeBehindAPacketThatIsHeld`,
`RtspSessionTest.ReportsASingleByteOfPaddingAsStray`, `TakesALineEndForPaddingButNotASpace`,
`HoldsAPacketUntilTheBytesBehindItProveToBeAMessage` and `PassesOnAPacketThatADisplacedDollarSignFollowsAsUnverified`.

**Limit.** RTP has no checksum. If one camera both writes a byte behind some intact packets and displaces that same byte from
another, the session's bytes are those of an intact stream.

**Cost.** Every session is depacketized twice. A camera that pads with CR alone delivers each frame one packet later. One that
pads with CR or LF less than five times a second loses its first GOPs in each session.
