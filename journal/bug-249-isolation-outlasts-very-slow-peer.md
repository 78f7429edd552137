# Bug 249: a healed gateway stays isolated while its peer's link is very slow (open)

- **Found by** a model that checked a record of clients' requests, once in 25 runs.
- **Symptom.** One gateway was still isolated for an earlier slow uplink when the other's became slow, and video froze
  for 10.8 s. In virtual time the cameras return after 8.6 s at 60 kbit/s and 5.0 s at 30, against 2.3 to 4.8 s from 100
  to 1,500.
- **Cause.** Probably that the peer's report of its slowness waits behind video on that same link.
- **Open.** No fix was tried. The lateness of the peer's heartbeats could serve as the report, but this gateway's own
  slow link and every pause make them late too.
- **Test.** `HealedUplink.CamerasReturnLateIfThePeersLinkIsTooSlowForItsReports` is the expected failure.
