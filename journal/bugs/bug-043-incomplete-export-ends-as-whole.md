# Bug 43: an incomplete export ended early as if whole

**Found by** a model that tested the API and the command line. With `allow_incomplete`, an outage of 8 s gave 8 of 50 s
with the final chunk, under `Ridgeline-Complete: true`.

**Cause.** A page that no node or no gateway answered had no next query, like the last page. The second pass was never
compared with the first.

**Fix.** Such a page is marked (the new message ArchivePageFailure, which released clients drop), is retried, and then
fails the export. Before the final chunk, the file's hash must equal that of the pass behind the headers. Returning the
same query as the next one was rejected, because released clients would repeat it without a delay.

**Tests.** `ArchiveReadTest.IncompleteExportFailsIfNoArchiveNodeAnswers`,
`IncompleteExportFailsIfItLacksFootageThatItsHeadersAnnounced`. Both stop all nodes; no test reaches the comparison of
hashes with one node left.

**Cost.** An export with `allow_incomplete` fails if no archive node answers four attempts.
