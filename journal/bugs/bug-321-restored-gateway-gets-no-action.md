# Bug 321: after a restore, a gateway that had new files but had not restarted got no action

- **Found by** a model that tested the operator's procedures. A variant of bug 274.
- **Symptom.** The workstation was lost between the copy and the restarts of `--new-mesh-key`. After the restore and the loop, the
  gateways ran the old key, and no camera was live.
- **Cause.** The files on a gateway's disk were taken for what it runs.
- **Fix.** After a restore, the gateways restart too.
- **Test.** `ProvisionTest.RestartsAGatewayThatMayNotRunItsFilesAfterARestore`, which failed without the fix.
- **Cost.** One restart of each gateway.
