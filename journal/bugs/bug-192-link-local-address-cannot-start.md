# Bug 192: link-local IPv6 addresses passed every check, and no node started

- **Found by** a model that ran the manual's procedures.
- **Symptom.** `provision` and `--check` accepted `fe80::1`, and each node then failed to bind it.
- **Cause.** Such an address needs an interface, which the configuration cannot name.
- **Fix.** The one parser of addresses refuses them, and the messages say so.
- **Test.** `ProvisionTest.RefusesALinkLocalAddress`.
- **Cost.** None.
