# Bug 249: a healed gateway stayed isolated while its peer's link was very slow

- **Found by** a model that checked a record of clients' requests, once in 25 runs.
- **Symptom.** One gateway was still isolated for an earlier slow uplink when the other's became slow, and video froze
  for 10.8 s.
- **Cause.** Only the peer's report of its slowness, or 5 s of silence, ended the isolation. At 60 kbit/s the peer's quorum came and went, so it took 2.3 s to
  find itself slow, and the report then waited 6 s on that same link. Below 30 kbit/s no report arrived in time at all.
- **Fix.** The isolation is also suspended while the peer's newest heartbeat is 3 s old, or 1.5 s if it has reported any lag. That counts only if this
  gateway has had a quorum, no lag and no pause for 3 s, and it ends when this gateway finds its own link slow again.

  | peer's link in kbit/s | 10 | 20 | 30 | 50 | 60 | 100 | 600 |
  | --- | --- | --- | --- | --- | --- | --- | --- |
  | Seconds until the cameras return, in virtual time, on 0.7.0 | 7.0 | 5.0 | 5.0 | 4.6 | 8.6 | 2.9 | 2.3 |
  | With the fix | 2.9 | 2.9 | 2.9 | 2.1 | 2.1 | 2.9 | 2.3 |

- **What failed.** Ending the suspension at the first timely heartbeat: at 20 kbit/s a new connection's first one is timely, and the cameras
  moved twice more. Heartbeats must now be timely for 1.5 s.
- **Tests.** `HealedUplinkWithSlowPeer`, at seven rates. `HeartbeatsThatTheOwnLinkDelays…` and `TheIsolationResumesAfterALongOutageOfThePeer` guard
  the other side.
- **Cost.** After a peer's outage of over 3 s, cameras stay on a gateway that may still be slow for 1.5 s longer.
