# Bugs 542 and 543: a surge on a narrow uplink, and a wrong cause (open)

**542** was found by the uplink scenario of campaign seed 12000687. Its six variants freeze for 5.0 to 7.0 s.

- **Scenario.** Three cameras without a substream send 0.77 Mbit/s to viewer gateways over a link of 2.0 Mbit/s, and five times that for 3 s. Removing the surge or the
  link's limit removes the freeze, and removing any other of the 13 events changes nothing.
- **Cause.** Video for the viewer gateways waits for over 1 s from 1.4 s after the surge's start, and then for up to 3.2 s, so what arrives is late. The gateway has
  a capacity after 1.6 s, but turns two cameras away only after 3.1 s, when the surge has just ended. The third leaves when the gateway is isolated, after 4.9 s.
  Blocks of the normal size still wait behind the backlog meanwhile. Why the first estimate moved no camera was not traced.
- `CampaignScenario.KeepsThePicturesInASurgeOnANarrowUplink` is the expected failure.

**543.** In the steal scenario of seed 12000045 before its fix, and in the shortage scenarios of [bug 470](bug-470-shortage-without-viewer-gateways.md), blocks that a gateway
had decoded in time were reported as `radio_loss`. They were reported missing, so no promise is broken. The probable cause is that `radio_loss` is the default cause of
a block whose gateway has seen no gap, and that a subscription which resumes from a cache passes it on for the blocks that the cache lacks. That is not proved, and it has no test.
