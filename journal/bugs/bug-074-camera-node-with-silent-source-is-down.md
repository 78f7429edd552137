# A camera node with a silent source was listed as down

- **Found by** a model that tested the operator's tools.
- **Symptom.** The node kept reporting, but its battery, temperature and version left `/metrics`, so `RidgelineBatteryLow` could
  not fire just when a low battery had switched off the IP camera.
- **Cause.** A camera node counted as up only while its video arrived.
- **Fix.** It is down only for `no_route` and `gateway_failover`, the causes that it does not report itself. Missing video has its own
  metric and alert.
- **Test.** `FleetMonitorTest.CameraNodeIsUpWhileItReportsThatItsSourceSendsNothing`.
