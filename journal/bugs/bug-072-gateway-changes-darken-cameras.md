# Bug 72: adding or removing a gateway darkens cameras

- **Found by** a model that tested provisioning and operations.
- **Symptom.** A camera near the added or removed gateway was dark on the others for all of 30 s. After a removal,
  leaving a hung gateway took 3 s and not 0.35 s.
- **Cause.** Archive nodes accept any gateway, so one that its peers rejected did not count as isolated. The apply loop
  never stopped a removed node. Clients took a URL's index for the gateway's number.
- **Fix.** A gateway answers the tunnel probe of a gateway that it does not accept with a refusal, and a refused gateway
  is the last resort. So the order of the restarts no longer matters. `remove` is a pending action that the loop
  applies. A gateway states its number to each viewer, and both clients use it.
- **Test.** `Retirement.AGatewayIsTheLastResortWhileAPeerDoesNotAcceptIt`,
  `ProvisionTest.ARemovalIsPendingUntilItIsConfirmed`, `test_stops_a_removed_node`, and the shared client vectors.
- **Cost.** One more tunnel message kind and one more viewer message; 0.5.0 drops both. The refusal needs an archive
  node that both gateways reach.
