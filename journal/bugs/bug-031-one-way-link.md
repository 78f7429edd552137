# Bug 31: a one-way link stayed in use and dropped feedback

**Found by** a model that tested the mesh. A restarted camera stayed dark beside a two-way path.

**Cause.** Indirect acks kept the link up, so statuses recorded it. The upper relay guessed a common neighbor by position,
and always chose the one that the feedback had come from.

**Fix.** A link with only indirect acks for 600 ms is degraded, as in [bug 32](bug-032-link-loses-long-frames.md), so routes
leave it. Feedback takes the relay through which the neighbor's probes arrive, and the guess omits the previous hop. The
script is live after 1.1 s.

**Test.** `RouteRecoveryTest.FeedbackPassesALinkThatWorksOnlyTowardTheGateway`.
