# Bug 157: a 0.5.0 relay behind a degraded link lost its route

**Found by** a model that tested the mesh's fixes. An upgraded relay's link began to work in one direction only. The camera
behind the next relay, which still ran 0.5.0, was dark for all 20 s in 3 of 3 runs. With 0.5.0 on every node, it stayed live.
This was a regression of the fixes of bugs 31 and 32.

**Cause.** The upgraded relay avoided the link, and advertised a longer distance under the same sequence number. That offer
was infeasible for its child, which could not request a number because of [bug 27](bug-027-ring-never-reroutes.md).

**Fix.** A relay whose distance has risen requests a number if a neighbor holds the same number and has no route. The
script's longest gap is now 0.5 s, one block.

**Test.** `RoutingTableTest.RisenDistanceRequestsASequenceNumberForAChildWithoutARoute`.

**Cost.** An upgraded child and its parent may both send a request. The gateway issues one number for both.
