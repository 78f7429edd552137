# Bug 3: a gateway on the old placement confirmed "no footage"

**Found by** a model that tested the operator's tools. It answered 404 for 10 s of footage that the other gateway
served.

**Cause.** It asked only the holders under its own placement, and compared no digests.

**Fix.** A read is complete only if no connected node reports another digest, and nodes that know of a conflict vouch
for nothing (bug 1). A node inverts the digest in its heartbeats while a gateway differs, so others learn of a gateway
that they do not see. The script now gets 503.

**Tests.** `ArchivePlacement.CompleteReadsHaveEverySavedBlockInAnyOrderOfRestarts`.
