# Bug 67: forwarded frames and indirect probes could be replayed for 2 s

**Found by** a model's reading of the code. The test below reproduced it.

**Cause.** Only data, direct probes, acks and beacons were checked for order, and the newest of each could be repeated.

**Fix.** `ReplayFilter` keeps each neighbor's newest time per frame type, with the tags of that time. `LinkReceiver` rejects
a repetition of the newest data frame. A probe or beacon that is too old to judge still starts a verification of the
clock, since a restarted neighbor looks the same.

On the way, the duplicate filter's key gained the packet's source: two relays with equal telemetry hid each other.

**Tests.** `AReplayedProbeOrForwardedFrameCausesNoTransmission` and `PassesAnEqualPayloadFromAnotherSource`.
