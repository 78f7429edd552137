# Bug 180: a camera node's quick restart was blamed on a gateway or the radio

- **Found by** a model that checked a record of clients' requests.
- **Symptom.** Of 16 restarts within a second, 15 gaps had the cause `gateway_failover` and one `radio_loss`.
- **Cause.** The outage was too short for a stall, and the guess that remained ignored the new epoch.
- **Fix.** Such a gap before a new epoch is `no_route`, as after a longer restart.
- **Test.** `StallCause.QuickRestartOfTheCameraIsNeitherRadioLossNorAFailover`, which failed without the fix.
- **Cost.** None.
