# Bug 76: `check-plan` and `--check` accept what cannot work

- **Found by** a model that tested provisioning and operations.
- **Symptom.** A plan without an archive node gave exit status 0, and cameras without a source were not mentioned. Four
  files passed `--check` and failed at the start.
- **Cause.** The parser's ranges were wider than the archive's own, and the HTTP server validated only while it opened
  its socket.
- **Fix.** No archive node is an error, and a missing source a warning of the plan, since a survey may lack sources on
  purpose. The parser takes the archive's limits, so `provision` refuses such settings too. `--check` calls
  `validate_http_config`.
- **Test.** `PlanCheckTest.ReportsAPlanThatSavesNothing`,
  `ProvisionTest.RefusesArchiveSettingsWithWhichANodeCannotStart`, and
  `test_check_finds_errors_outside_the_configurations_syntax`. Three older plans in `PlanCheckTest` gained an archive
  row or a source; their assertions are unchanged.
- **Cost.** `check-plan` exits with 1 for a survey that has no archive row.
