# Bug 188: many bad sectors in a segment kept a node down for minutes

- **Found by** a model that reviewed the archive's fixes, as a lead. Reproduced in virtual time.
- **Symptom.** With 16 MiB of a segment unreadable, the node was not writable 40 s after its start.
- **Cause.** Each failing read was tried three times, by opening the storage again after 1 s, also once the file's 30 s had passed.
- **Fix.** After those 30 s the attempts follow each other at once. An outage of the whole disk is still waited out.
- **Test.** `ArchiveReadError.ManyBadSectorsInASegmentDelayABootOnlyByTheGracePeriod`.
