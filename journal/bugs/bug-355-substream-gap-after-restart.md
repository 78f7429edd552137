# Bug 355: after a camera node's restart, the wait for the substream's keyframe was called `radio_loss`

- **Found by** a model that tested the gateways and clients.
- **Symptom.** With a substream GOP of 10 s and lossless radios, the gap of a restart had the cause `radio_loss`.
- **Cause.** A restart was detected by the epoch of the main stream, which had resumed long before.
- **Fix.** A substream block is also compared with the substream's last epoch, and its gap is then `no_route`.
- **Test.** `StallCause.SubstreamThatResumesLongAfterARestartBlamesNoRadioLoss`, which failed without the fix. The script passed.
