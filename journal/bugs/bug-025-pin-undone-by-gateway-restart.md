# A restart of the gateways undid a pin or unpin

- **Found by** two models, which tested the camera node and checked clients' records.
- **Symptom.** A change that was confirmed while its camera was out of reach reverted after all gateways had restarted.
- **Cause.** Pins were only in the gateways' memory and in the camera, whose outdated flag then won.
- **Fix.** A change is a shared record, on disk before it is confirmed, and restored at the start. Its version now comes from the
  majority's clock. The camera's flag still serves gateways without a data directory.
- **Test.** `PersistentStateTest.PinAndUnpinOfAnUnreachableCameraSurviveARestart`.
- **Cost.** The request waits for a sync, and gets 503 if the gateway's disk fails.
