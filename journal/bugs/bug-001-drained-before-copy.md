# Bug 1: drained and reconciled before the footage was copied

**Found by** a model that tested the operator's tools. After `--retire`, a rolling restart and `--remove`, 0 of 25 saved
seconds remained.

**Cause.** A peer filters its inventory by its own placement. A node on the new placement took the inventory of a peer
on the old one as complete, and stayed reconciled when that peer restarted.

**Fix.** While a connected peer or gateway reports another placement digest, a node is not reconciled, not drained, and
vouches for no gap. When the conflict ends, it repeats every inventory pass. Gateways now send their digest on
connecting, since one on the old placement still writes to a retiring node. The message is a new type, so the wire
version stays 2.

**Tests.** `ArchivePlacement.RollingRestartIsNotDrainedBeforeTheFootageIsCopied`,
`NodeIsNotDrainedWhileAGatewayStillWritesToIt` and `CompleteReadsHaveEverySavedBlockInAnyOrderOfRestarts`. The first
version of the first test passed without the fix; it failed once all three replicas of its camera moved.
`RetiresNodesOnceTheyReportThatTheyAreDrained` waited for all nodes to be reconciled under two placements, which was the
bug. It now waits 5 s before the same assertion.

**Cost.** Every gap is unavailable from the first restart of a placement change until the last.
