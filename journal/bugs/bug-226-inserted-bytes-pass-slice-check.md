# Bug 226: a frame with inserted bytes passes the check of its slices

**Found by** a model that reviewed the fixes of RTSP ingest and wrote none of them, from a cost that the fix of bug 151 had
recorded. With 2 bytes inserted near the end of every tenth frame, 10 of 192 live and saved pictures were garbled, against
none with 0.6.0. It was never released.

**Cause.** A frame that stray bytes followed was kept if its slices decoded exactly to their stop bits. Some damaged ones do.

**Fix.** That check no longer admits a frame. It only serves to learn a camera's constant separator, and any other stray
bytes drop the packet, as in 0.6.0. The script now has 0 of 164 pictures garbled.

**Tests.** `StrayBytesTest.DropsTheRestOfTheGopAfterEveryDamagedPacket` and `LearnsNoSeparatorFromIncompleteFrames`.

**Cost.** Bug 151 is open again for stray bytes that vary.
