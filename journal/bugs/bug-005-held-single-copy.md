# Bug 5: held footage on one node was not replicated

**Found by** a model that tested the archive. It stayed on one node, and about half of its exports gave 404.

**Cause.** Only an inventory pass marks ranges as held, and a new hold started none. The replies of the two nodes that
had deleted the footage ended each read.

**Fix.** The index records how late a camera's expired footage ends. A new hold that reaches into it makes the node
unreconciled, before it acks the hold, and repeats the passes. A node also tells the gateway when a read reaches into
what it has deleted; the gateway then waits up to 500 ms for the other responsive nodes.

**Tests.** The `ArchiveSingleCopy` tests.

**What failed.** Waiting for the third reply in every read broke `ArchiveRead.IsCompleteAndPromptWhileAnyOneNodeHangs`:
600 ms against 200.

**Cost.** A hold on expired times while a node is down makes gaps unavailable until it returns.
