# Bug 77: a certificate renewal blinds monitoring

- **Found by** a model that tested provisioning and operations.
- **Symptom.** Any run in the last 90 days replaced the certificates without a word, and Prometheus then trusted no
  gateway.
- **Cause.** The trusted set switched at once, so no order of the steps avoided an outage, and nothing named the steps.
- **Fix.** Until the gateways' actions are confirmed, the trusted set has the old and the new certificate, under
  different subjects. `provision` names the gateways and what to install first.
- **Test.** `ProvisionTest.ClientsTrustBothCertificatesUntilARenewalIsConfirmed`.
- **Cost.** None. Clients still need the new certificate; a private CA would avoid that, but its key could sign for any
  site in the dispatchers' browsers.
