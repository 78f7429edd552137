# Bug 112: a test parses a history line that is still being written

- **Found by** a model that ran the suite on a busy machine.
- **Symptom.** `CutRouteTest.NoVideoPassesUntilTheUndo/Kill` failed in 1 of 5 runs with "unexpected end of input".
- **Cause.** A reader sees a file grow page by page. `HistoryFile` pads a line to the next page, and `read_json_lines`
  parsed that padding as a line of its own.
- **Fix.** The reader omits a last line without its newline. The suites' other readers already did, or read finished files.
- **Test.** `HistoryTest.TestReaderOmitsALineThatIsStillBeingWritten`.
- **Cost.** None.
