# Bug 380: the backlog of a wired outage freezes live video on a narrow link

- **Found by** the fault campaign's scenarios with viewer gateways.
- **Symptom.** After 8 s without its wired link, a gateway with 4.5 Mbit/s for 2.4 of video leaves some camera without a picture for over 5 s.
- **Cause, by reading and one trace.** The backlog takes one share of the link for each archive node, and the viewer gateways fetch 2 s of old video.
  A keyframe then silences a peer's connection for longer than the 300 ms after which it counts as failed.
- **Tried.** A first window of 128 KiB instead of 1 MiB, and draining at 1.3 times the live rate while subscribers wait. Both stay, but are not enough.
- **The real cause** was a lock-in. A block that the live stream had dropped went to the archive directly, within a limit of 1.3 times the live rate,
  which left the live stream too little to stop dropping.
- **Fix.** The limit leaves out what viewer gateways can pass on, and the backlog gets 5% while they wait. A peer that has missed more than the cache
  holds starts at the newest keyframe. That passed the test's seed, but failed 7 of seeds 1 to 16.
- **Second fix.** The limit now starts with the outage, since a second of backlog filled the link before any delay showed. While it holds, blocks for the archive
  exceed a peer's window only twofold. And a tunnel's round trip is measured in advance: one that was measured in a queue of 1.7 s made any probe pass.
  Seeds 1 to 32 now have no violation and freeze for at most 4.0 s, where the test's seed had 12.0 s. The parts were not measured apart.
- **Test.** `NarrowUplinks.BacklogOfAWiredOutageDoesNotFreezeLiveVideo`, which was the expected failure.
