# A stored epoch floor gave two boots the same epoch

- **Found by** a model that tested the camera node's fixes. A regression from that of bug 21.
- **Symptom.** A gateway's clock had once been a day ahead. Later a camera with a new disk booted beside that gateway alone, and the
  archive took 0.1 of 6.1 s of its footage. 0.5.0 saved all of it, under too low an epoch.
- **Cause.** Behind the floor, every grant was the floor plus one, and the floor could not rise while it was ahead of the time. The
  archive refuses a block that has the ID of another.
- **Fix.** The floor may rise two hours above its value at the gateway's start. A grant behind the floor adds the seconds of the
  current hour, which also separates gateways that share a floor but do not hear each other.
- **Tests.** `EpochFloor` and `RadioPathTest.GatewaysWhoseClocksAreBehindOneEpochFloorGrantDifferentEpochs`.
- **Limit.** Two such gateways still grant the same epoch if they do so in the same second of an hour. That needs the conditions of
  the open part of bug 21.
