# Bug 39: the gateways' tunnel livelocks with a distant archive

- **Found by** a model that tested the mesh.
- **Symptom.** With the archive nodes 150 ms away, a cut between the gateways cost the whole 15 s in half of the runs.
- **Cause.** A tunnel that had delivered nothing for 150 ms was replaced at the next probe reply, although that probe
  was older than the tunnel and the answer was still on its way.
- **Fix.** A probe carries its sender's time, and the reply repeats it. Only a probe sent after 150 ms of silence
  replaces a connection or tunnel, so no round trip is assumed.
- **Test.** `PeerRouter.KeepsTheFirstTunnelThroughADistantArchiveNode`, with delays from 10 to 400 ms.
- **Cost.** A gateway opens no tunnel to a peer of 0.5.0 with a higher number, which matters only in a partition during
  an upgrade. At 150 ms, the script's four cuts still cost 2.9 to 4.1 s each, since a tunnel takes several round trips.
