# Bug 268: a removed gateway that still ran kept the archive unreconciled

- **Found by** a model that tested the operator's procedures.
- **Symptom.** Its host booted again after a later change of placement. Every gap was "unavailable", and no node
  drained.
- **Cause.** Archive nodes accepted every gateway, and wait for all to have their placement.
- **Fix.** They refuse the gateways in `wired.retired`.
- **Test.** `ArchivePlacement.RemovedGatewayThatStillRunsDoesNotPreventDraining`, which failed without the fix.
- **Cost.** None.
