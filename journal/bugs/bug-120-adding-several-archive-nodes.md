# Bug 120: adding several archive nodes at once hid footage

**Found by** a model that tested the operator's tools. From 3 to 6 nodes, 20 of 20 complete timelines lacked saved
footage until it was copied.

**Cause.** A hashed camera is read only from its present nodes, which may all be new. The manual said to add one node at
a time, and nothing enforced it.

**Fix.** `provision` refuses a step that displaces enough of a hashed camera's nodes to hold every copy of a saved
block. Going from one node to three, for instance, stays allowed.

**Tests.** `ProvisionTest.RefusesToAddSoManyArchiveNodesThatFootageWouldBeHidden`. It was written with the fix.

**Not enforced.** `provision` cannot see whether the nodes were reconciled between two additions.
