# Bug 78: the 256th gateway makes the registry unreadable

- **Found by** a model that tested provisioning and operations.
- **Symptom.** `provision` exited with 0, and then could not read its own registry.
- **Cause.** New numbers were not checked against the limit.
- **Fix.** A number beyond its role's limit is refused before any file changes, with the remedy: reuse the id of the
  replaced node.
- **Test.** `ProvisionTest.RefusesAGatewayNumberBeyondTheLimit`.
- **Cost.** None.
