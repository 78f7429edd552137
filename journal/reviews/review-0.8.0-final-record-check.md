# The record check on the last fixes, and a review of the fix of bug 333

A model that wrote none of the fixes tested commit ebc81a4 on the real programs.

- **Record check.** 13 profiles with new seeds and 519 faults: provisioning, alerts, quota, mixed faults, full and erased disks, wrong clocks (some, and all), steering, overload, sources, power loss,
  short sessions with three gateways, and bad links. 124 checks ran 7.7 million times. No new broken promise was found. The 9 checks of connection and size limits passed.
  - Twice, `live.ts` delivered frames over 2 s old that were in transit when the viewer's line was cut (bugs 54 and 204).
  - After one camera restart, while one gateway's clock was 45 s wrong, that boot was dated 0.43 s late. T4 allows 1 s; the checker's margin was 0.3 s. The cause is unknown.
  - Five gaps fell into the cluster's first seconds, before any fault: three between a cached substream and its restart on request, one of which `watch` did not report, and two after a first GOP that arrived about 2 s old.
  - One `live: false` that the checker rejected was right, since both streams had lost a block.
- **Its exemptions** were removed or narrowed in a second pass. Stale groups and logouts appeared only at a gateway that was cut off (bug 281), or after both gateways' disks were erased. A gateway listed a stale pin
  twice within 0.3 s of its start. A killed camera node lost 2.6 s of unsaved video. Dates followed wired clocks that were all wrong. The exemption for single copies was not needed.
- **Not covered.** `fdatasync` (the disks were tmpfs), H.265, B-frames, open GOPs, the console and restores.
- **333.** Both modes of its script pass, with freezes of 3 to 3.2 s for faults of 3 s. 51 viewers (`watch` and `live.ts`, main GOPs of 2 to 10 s, with and without a substream) had slow, varying and cut lines,
  paused and partitioned gateways, and gateways of 0.7.0. No frame was repeated, earlier than its predecessor, altered, or without its reference frames.
  - With a GOP of 10 s and a substream, cuts of a fast line froze the picture for 30 s in 120 s, against about 60 s in bb729c1, and slow lines froze `live.ts` for 15 to 71 s, against 54 to 94 s.
  - On a line below the main bitrate, each retry of the main stream freezes `watch` for 4.1 s on average, against 3.4 s in 24783fd and 2.5 s in bb729c1 (bug 370, a regression).
  - The expected failure became tests that assert the request and that no block is lost or repeated, which is at least as strict. None of them measures a freeze.
