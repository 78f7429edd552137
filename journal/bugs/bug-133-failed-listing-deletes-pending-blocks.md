# One failed directory read made the spool delete pending blocks

- **Found by** a model that tested the camera node.
- **Symptom.** All 8 s of an earlier boot were deleted, and the log did not mention the listing.
- **Cause.** The error was ignored, sequence numbers restarted at 0, and a write that met an existing file removed it.
- **Fix.** The listing is tried three times. If it still fails, that is logged and reported, and the boot numbers its blocks from 2³⁰;
  the next boot that can list the directory backfills the old ones. A write never removes a file that it did not create.
- **Test.** `SpoolTest.ABootThatCannotListTheDirectoryLosesNoPendingBlock`.
