# 504: a wiped node starts with revoked keys

- **Found** by [a review](../reviews/review-fleet-trials-and-reserve.md). After `--new-gateway-keys`, a relay without its `management` directory ran its installed files, and answered the stolen gateway for 32 to 40 s.
- **Cause.** It had a route, to that gateway, so it asked for no ticket. Its neighbors offered one only after 30 s of silence.
- **Fix.** Every node asks from its start, twice a second for 5 s, whatever its route. That includes nodes with signed files, since the thief can replay those of his bundle.
- **Test.** `AgentTest.ANodeThatStartsWithRevokedKeysAsksForItsTicketDespiteARoute`, which fails without the fix.
- **Measured** on the programs, with a relay between a current gateway and one with the old files, and 20% loss. The ticket took 31 s in each of 3 starts before the fix. After it, 8 of 9 took 0.2 s, with no call answered;
  one took 0.8 s, and the old gateway read the log meanwhile.
- **What remains.** A node cannot know of a revocation until a current neighbor's ticket arrives, so a thief who jams those, or is its only neighbor, can still call it.
  Only new files in `/etc/ridgeline` prevent that, and the node cannot write there.
