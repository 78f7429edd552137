# Bug 260: a boot during an interrupted restore hid footage for good

- **Found by** a model that tested the operator's procedures.
- **Symptom.** After the restore was repeated, the timeline had 3.5 of 10 s, and called that complete.
- **Cause.** The index kept its rows for any file of the same name, also if they came from a half-copied or damaged one.
- **Fix.** It records the length of each file that a scan has indexed, and the offset of a record that was not intact. A boot scans a
  file again if the length has changed, or if that record is intact now.
- **Rejected on paper.** Scanning damaged files at every boot keeps the node unreconciled meanwhile, and lists their damaged blocks again.
  A file's change time also changes with each backup by hard links.
- **Test.** `ArchiveRepeatedRestore`: five faults, with and without the earlier index.
- **Cost.** A boot opens each file that a scan has indexed, and reads one record of each damaged file. It stops after three I/O errors.
- **Limit.** An index that 0.7.0 or earlier built from such a file has no record of it, and must be deleted, which is a step of the upgrade
  to 0.8.0. This release creates no such index.
