# Bug 320: one gateway that had missed a move let an old site list undo it

- **Found by** a model that tested the operator's procedures. A variant of bug 287.
- **Symptom.** After a restore, the loop started three archive nodes on their old hosts, and the footage since their move was `no_footage`.
- **Cause.** An address passed if any gateway's `node.toml` had it. Those files have no serial.
- **Fix.** The registry records the wired addresses too, and the newest one decides between the gateways. If no gateway has its address,
  theirs count, so that a second run names the old host. Until a gateway has a registry of 0.8.0, any gateway's address still passes.
- **Test.** `ProvisionTest.RefusesAnAddressThatOnlyALaggingGatewayHasAfterARestore`, which failed without the fix.
