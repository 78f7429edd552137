# Bug 187: a flipped bit in the index's write-ahead log changed its content

- **Found by** a model that reviewed the archive's fixes, as a lead. Reproduced on the index alone, not on the programs.
- **Symptom.** A table whose sum every transaction keeps had another sum, without an error, in two ways.
- **Causes.** After a checkpoint the log stays valid until the next write. Recovery ends at a damaged frame, so the frames before it
  hid newer pages. And SQLite verifies frames only in recovery, so a checkpoint copied a damaged page and gave it a valid checksum.
- **Fix.** A write that changes nothing follows each checkpoint, which restarts the log. The connection keeps a checksum of each page
  that it logs, and a mismatch rebuilds the index.
- **Rejected on paper.** Truncating the log: on a full disk, the footage would take its space.
- **Tests.** `ArchiveWriteAheadLog`; both cases failed before.
- **Limit.** A frame that is damaged after a recovery has verified it, or a crash inside a checkpoint together with a damaged frame.
