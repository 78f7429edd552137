# One path estimator

## The problem

A design review of 0.8.0 found five deciders of "this path is slow" (`PeerRouter`, `PeerMonitor`, `UplinkMonitor` and both clients), private
backoffs and pause detectors in each, and states in unrelated fields. The two clients' failover rules had diverged, and no shared test covered them.

## What was done

- `PathEstimator` splits a connection's delay into base and queue, and counts an unanswered probe's age. Archive links, both directions of a peer's
  connection, tunnels and subscribers use it, and all of [the uplink's decisions](uplink.md) read it.
- `ExponentialBackoff` replaces the backoffs of `PeerRouter`, `UplinkMonitor` and `GatewaySelector`, and `PauseDetector` the detectors of
  `PeerRouter`, `PeerMonitor` and `GatewaySelector`.
- `GatewayHealth` replaces `SaveLag`, which sent an enum as durations. `ChainState` has left the block's sequence number.
- `tests/client/failover_vectors.json` runs against both clients. The console took the C++ rule for a cut path, which fixed bug 278.

Counts, of lines that are not blank, named constants, `bool` fields and time fields:

| | 0.8.0 | now |
| --- | --- | --- |
| `PeerRouter`, `PeerMonitor`, `UplinkMonitor` | 952; 52; 13; 45 | 1,043; 52; 14; 37 |
| C++ `GatewaySelector` | 465; 20; 4; 21 | 458; 17; 4; 17 |
| The console's selector | 300; 16 | 310; 19 |
| The three classes in `core` | | 96; 2; 0; 13 |
| New: `ViewerBudget`, `ViewerOffload`, `UplinkPricer` | | 387; 28; 3; 11 |

So the measurements are shared, but **the deciders remain, and the code has grown**. The first row includes viewer gateways and logging.

## What stands in the way

- The review proposed to tunnel only around silent links, "since clients already follow cameras". Behind viewer gateways they no longer do, and a
  slow link between two gateways then has no other remedy. So lag tunnels, `CapacityTest` and the probes' markers stay. Next: let a viewer gateway
  report a slow source in `GatewayHealth`, so that another distributes its cameras; then delete them.
- `UplinkMonitor`'s isolation is needed while a surcharge takes seconds. If one could jump without oscillating, relative prices would replace the peers'
  lag reports and the hold-down.
- Bug 277 stays: the C++ rule made the console worse in a throttled browser (bug 311), for an unknown reason. Bug 363 stays too. Both clients guess
  from their own silences what the gateway measures: `Subscriber` knows each connection's queue. Sending that in `GatewayHeartbeat` would give both
  the same input, also in a browser.
- The pause detectors of the camera and the mesh do not use `PauseDetector` yet.
