# A restore imports, and no longer copies (bugs 319 and 352)

- **Problem.** Bugs 209, 238, 260, 273, 319 and 352 share one cause: the operator copied files into a data directory, and the next boot had to guess what had
  happened. After a crash, a shorter segment or an old write-ahead log is indistinguishable from the node's own.
- **Fix.** `BackupImporter` scans the backup's records, and adds the blocks that the node lacks to its log. So it inherits the log's crash safety, and
  a repetition finds the blocks present. It never reads the backup's index, which makes the backup's version irrelevant.
- **Ages.** The two storage clocks are unrelated. A block keeps its age as of the backup's newest file. On paper that alone makes an old backup look like recent
  backfill, which the quota protects. So the age is at least that of the camera's next block on the node.
- **Rejected on paper.** Writing chunk files directly would halve the writes, but repeats the compactor. Restoring through a running node needs a new authenticated message.
- **Deleted.** The renaming of segments at SIGTERM, `index.sqlite-closed`, writing `holds-*` and `clock-*`, and the search for replaced files. Released directories can
  have `holds-*` and `clock-*`, which are still read. The index's upgrades and `EstimateScanner` went too: an index from before 0.8.0 is rebuilt.
- **Limit.** A chunk file does not state its length, so a copy that was cut exactly between two records is restored without a warning.
- **Tests.** `tests/archive/restore_test.cpp`, `ReleasedFormat.DirectoryOfEachReleaseIsRestoredWhole`, `UpTest.RestoreCommand*`.
