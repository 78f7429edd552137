# Bug 12: an added archive node with coordinates got no camera

**Found by** a model that tested the operator's tools. Two added nodes recorded 0 cameras, while `check-plan` gave each
6.

**Cause.** Placed cameras always kept their replicas.

**Fix.** When a node is added, or with `--place-cameras`, replicas move from the fullest node to the emptiest, least
added distance first, until all are within a tenth of the mean that `check-plan` reports.

**Tests.** `ProvisionTest.GivesAnAddedArchiveNodeItsShareOfThePlacedCameras` and
`ArchivePlacement.AddedNodesTakeTheirShareOfPlacedCamerasOnce`. They were written with the fix; the script shows the bug
on 0.5.0.
