# Bug 380: the backlog of a wired outage freezes live video on a narrow link (open)

- **Found by** the fault campaign's scenarios with viewer gateways.
- **Symptom.** After 8 s without its wired link, a gateway with 4.5 Mbit/s for 2.4 of video leaves some camera without a picture for over 5 s.
- **Cause, by reading and one trace.** The backlog takes one share of the link for each archive node, and the viewer gateways fetch 2 s of old video.
  A keyframe then silences a peer's connection for longer than the 300 ms after which it counts as failed.
- **Tried.** A first window of 128 KiB instead of 1 MiB, and draining at 1.3 times the live rate while subscribers wait. Both stay, but are not enough.
- **Next.** Report progress within a large message on wired connections, as the clients' transport does, and do not replay blocks that will be late.
- **Test.** `NarrowUplinks.BacklogOfAWiredOutageDelaysLiveVideo` is the expected failure.
