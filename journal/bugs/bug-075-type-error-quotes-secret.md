# Bug 75: a type error in a secret file quotes the value

- **Found by** a model that tested provisioning and operations.
- **Symptom.** `user = "admin:SECRET"` was printed to the terminal and the journal.
- **Cause.** Only syntax errors of secret files were reworded.
- **Fix.** A secret file's `TomlTable` omits the value from every error of type or range, and so does the error for
  `role`.
- **Test.** `ProvisionTest.AnErrorInTheAccountsQuotesNoValue`.
- **Cost.** None.
