# Bug 239: one failed sync during a stop deleted up to 16 spooled blocks

- **Found by** a model that tested the fix of bug 183, of which it is a regression.
- **Symptom.** One sync failed after SIGTERM in an outage, and 4.0 s of footage were lost. 0.6.0 lost under 0.1 s in that script.
- **Cause.** A stop syncs its last files together. A failure marked all as unwritten, and unwritten blocks were then discarded.
- **Fix.** They are written again, and left to the kernel's writeback. The script loses nothing now.
- **Test.** `SpoolTest.RewritesTheBlocksWhoseSyncFailsDuringAStop`.
