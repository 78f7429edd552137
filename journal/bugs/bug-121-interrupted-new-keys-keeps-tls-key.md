# Bug 121: an interrupted `--new-keys` keeps the stolen TLS key

- **Found by** a model that tested the operator's tools.
- **Symptom.** A plain run finished the revocation, but left `private_key.pem` as it was.
- **Cause.** Certificates were replaced last, and only on that run's option.
- **Fix.** The private keys are deleted before the registry is saved, so any later run replaces them.
- **Test.** `ProvisionTest.AnInterruptedRunWithNewKeysStillReplacesTheCertificates`.
- **Cost.** None.
