# Bug 214: `watch` never fell back if it started before the camera had reported its substream

- **Found by** a model that checked a record of clients' requests.
- **Symptom.** On a slow line it stayed on the main stream, and was live in about 1 of 6 state lines.
- **Cause.** It read `has_substream` once, at its start.
- **Fix.** In an overload it requests an unknown substream too, beside the main stream, and uses it once it arrives.
- **Test.** `OverloadPolicyTest.WaitsForALongGopOfAKnownSubstreamAndUsesAnUnknownOneOnceItArrives`, which needs the new
  constructor. Only the script checks the command.
- **Cost.** None.
