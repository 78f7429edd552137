# Bug 244: `live` was true if a camera changed its gateway after a lost block

- **Found by** a model that tested the fix of bug 186.
- **Symptom.** With a GOP of 10 s, an outage of 3 s and then a change of gateway, 6 of 8 trials had over 30 of 40 answers `live`
  without a decodable block. Without the change, none had.
- **Cause.** The new gateway took the peer's last block as decodable unless the peer's current verdict denied it, and that
  verdict ends with the peer's stall (`Directory::record_media`).
- **Fix.** A gateway remembers the peer's last report without a stall. Eight trials then had one such answer in all.
- **Test.** `OverloadState.CameraThatChangesItsGatewayAfterALostBlockIsLiveOnlyAtAKeyframe`, which failed without the fix.
- **Cost.** None.
- **Not tried.** A peer reports a break only after 1.5 s, so by the code a camera that moves sooner still counts as decodable.
