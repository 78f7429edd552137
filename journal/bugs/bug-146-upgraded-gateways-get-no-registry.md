# Bug 146: upgraded gateways get no copy of the registry

- **Found by** a model that ran the manual's procedures on an installation of 0.5.0.
- **Symptom.** The first `provision` after the upgrade listed no action. A later restore of the backup from before the
  upgrade then had no accounts.
- **Cause.** The copy was written to `nodes/` without an action, so it reached a gateway only with another change.
- **Fix.** A change of the copy, other than of its serial, is a `reload` of that gateway.
- **Test.** `ProvisionTest.AGatewayWithoutACopyOfTheRegistryGetsAnAction`.
- **Cost.** Every gateway reloads when one certificate or a MediaMTX password is replaced.
