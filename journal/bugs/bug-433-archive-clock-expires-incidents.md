# Bug 433: an archive node's clock expires its incidents and logouts

Found by [the second audit](../reviews/review-growth-second-audit.md), by reading. Fixed.

An archive node expired the replicated table's records by its own wall clock, so a step ahead deleted its copies. Gateways already use a time that a majority has confirmed.
They now announce that time once a minute, and an archive node uses the earlier of it and its own. Without any confirmed gateway, nothing expires.
Ignoring steps by the monotonic clock would not have helped a node that boots with a wrong date. The test is `TableStoreTest.KeepsRecordsUnlessBothClocksHavePassedTheirExpiry`.
