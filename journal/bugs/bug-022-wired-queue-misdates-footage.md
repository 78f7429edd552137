# A queue on the wired links misdated footage

- **Found by** a model that tested the camera node.
- **Symptom.** With every clock right and a queue of 1.7 s toward the gateways, 151 of 151 blocks were dated up to 1.66 s early.
- **Cause.** An archive node's time counted as of its pong's arrival, and three such votes were a majority.
- **Fix.** A vote is an interval as wide as its round trip. It supports the gateway's present time if it contains that, and is
  dropped from a width of 1 s. A peer gateway's vote is treated alike. Bug 23 is why the error lasted.
- **Test.** `MajorityClockTest.IsNotPulledByVotesThatWaitedInAQueue`.
- **Cost.** A gateway that starts behind such a queue has no confirmed time until the queue falls below 1 s.
