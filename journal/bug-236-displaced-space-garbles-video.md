# Bug 236: a packet's displaced last byte passes for padding or a message

**Found by** a model that reviewed the fixes of RTSP ingest and wrote none of them. With one byte inserted near the end of
every tenth frame, 9 of 184 live and saved pictures were garbled, also with 0.6.0.

**Cause.** The fix of bug 80 took a space behind a packet for padding, and a letter such as `A` for the start of a message.
A slice often ends with these bytes: 12 of the clip's 200 did.

**Fix.** A space is a stray byte until it is learned as the camera's separator. A packet waits until the letters behind it
are a message's whole first word.

**Tests.** `RtspSessionTest.TakesALineEndForPaddingButNotASpace` and `HoldsAPacketUntilTheBytesBehindItProveToBeAMessage`.

**Second fix.** A displaced `$` showed only after its frame had been passed on. A packet that a lone `$` follows now waits
for the next byte. The test is `PassesOnAPacketThatADisplacedDollarSignFollowsAsUnverified`.

**Open.** A single displaced CR or LF still passes for padding. A camera that pads intact packets with that byte sends the
same data, and would lose video if it counted as stray. `TakesADisplacedCarriageReturnOrLineFeedForPadding` is the expected
failure. One of the 200 slices ended with CR, LF or `$`.

**Cost.** A camera that pads with spaces loses its first GOPs in each session.
