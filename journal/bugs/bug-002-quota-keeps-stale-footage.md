# Bug 2: a quota kept stale footage and deleted newer footage

**Found by** a model that tested the archive. After an outage and a disk replacement, 19 of the newest 29 s were left,
beside 16.5 s of older footage.

**Cause.** The storage clock stops while a node is down, so its own footage looked younger than what it then copied. The
quota deleted by that age, and marked the newer blocks as expired.

**Fix.** Deletion for lack of space starts from the oldest file by age, and takes another if that one ends earlier both
in capture time and in most cameras' block numbers (`deletion_order.cpp`). It needs no state, so it also works on disks
that 0.5.0 wrote.

**Tests.** `ArchiveRetention.QuotaDeletesFootageFromBeforeAnOutageFirst`.
`QuotaKeepsTheNewestFootageIfOnlyItsEpochOrOnlyItsDateIsLower` guards the new order.

**Rejected on paper.** Advancing the storage clock by the downtime: a wall clock could then delete footage, and peers
may be down at boot. Ordering by capture time alone: one wrong clock would put new footage first.
