# Bug 367: known issue 352 omitted a stop on a full disk

- **Found by** a model that tested the archive's stop.
- **Symptom.** On a full disk, 3 of 19 stops left the index's log, as a crash does. The README named only crashes, and 352 had no expected failure.
- **Fix.** The README and the manual name that case. `ArchiveRestoredLog.HidesFootageOfANodeThatHasCrashed` is 352's expected failure.
