# Bug 71: restoring the documented backup drops every account

- **Found by** a model that tested provisioning and operations.
- **Symptom.** After a restore of `registry.toml`, every login and the Prometheus token got 401.
- **Cause.** Accounts, tokens and TLS keys were outside the registry, and were created anew when absent.
- **Fix.** The registry holds those files, and a restore writes them back. With `--new-keys` only the accounts return. A
  version 1 registry without `accounts.toml` is refused with the remedy.
- **Test.** `ProvisionTest.TheRegistryAloneRestoresEveryFile`.
- **Cost.** Registry version 2. It now holds the generated tokens in the clear, like the keys.
