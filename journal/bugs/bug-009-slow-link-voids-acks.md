# Bug 9: queues on a limited link stopped all saving

**Found by** models that tested the archive and the camera node. After a pause, or during 30 exports, no block was
called saved for 30 s or more.

**Cause.** An ack counted only while the last answered ping was under 1 s old, and every ping or pong waited longer than
that in a queue. Acks slower than 1 s also brought back the third copy.

**Fix.** The lease has to cover only the time at which the block's last ack arrived, so a pong that comes later still
proves it. A copy stands for the quorum while its node acks anything. A gateway limits the bytes that it fetches from a
node to 256 KiB plus what arrived in 400 ms, since acks queue behind them.

**Tests.** `ArchiveSlowLink.BacklogDrainsAfterAPause` and `ExportsDoNotStopSaving`.

**What failed.** Fetching whole pages within that window still left blocks unsaved for over 2.5 s, so pages are now
fetched in parts.

**Cost.** The first page on an idle connection takes a few more round trips.
