# Bug 50: an export's headers listed a gap that the file lacked

**Found by** a model that recorded clients' requests under faults. The headers gave 36.5 s and a gap for a file of 43.5
s.

**Cause.** The second pass was tied to the first only by its last block.

**Fix.** It reads only the blocks of the first pass, and the hashes must match. Keeping the first pass's bytes was
rejected: 128 exports would take 4 GiB.

**Tests.** `ArchiveReadTest.ExportOmitsFootageThatIsBackfilledAfterItsHeaders`.
