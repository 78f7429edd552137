# Bugs 382 to 384: wrong causes and a freeze around gateway faults

Found by [the first audit of the new wired path](../reviews/review-growth-first-audit.md). 384 is open; its expected failure is `NarrowUplinks.ViewerGatewayThatSlowsAfterFaults…`.

- **382.** Behind a viewer gateway, `watch` reports the blocks that were lost with a radio gateway as `slow_connection`, not
  `gateway_failover`, in three runs of three. **Fixed.** A kill or a pause did not reproduce it in `simulate`; a wired cut of a camera's only gateway did.
  The viewer gateway then fetches cached blocks, which are too old at the viewer, and passed on the source's `slow_connection` as if it meant the
  viewer's line. A client now gives a late block the cause of the stall in which it was captured, and a gateway translates a peer's cause. Tests:
  `ViewerGateway.ViewerDoesNotBlameItsLineForAFaultOfTheSourcesLink`, and a case in `tests/client/vectors.json`.
- **383.** For a GOP and 2 s after a gateway's restart, `correct_start_cause` turns a true `congestion` into `waiting_for_keyframe`. **Fixed:** it keeps
  a congestion that the camera itself has reported. Test: `CameraRecord.KeepsTheCongestionThatACameraReportsToARestartedGateway`.
- **384.** This scenario showed no picture for 7 s on 19a1097. Each of its three faults is needed. It is now 6 s. The viewer gateway's 3 Mbit/s are
  less than its viewers' 3.6, and each one's minimum window of 128 KiB takes 1.5 s. Dropping every block that would be late behind a slow path's queue made it 6.5 s,
  and lost video in stalls that the deadline allows. Next: start a connection's window from the link's rate.
  Remeasured with the fixes of bug 470: 6.5 s. The two shortages follow each other without a gap, so the freeze starts in the first, 1.9 s after the radio gateway's link slows,
  and ends 0.6 s after the second. In the second, blocks are decoded within 0.45 s, and the viewer gateway skips them.

```toml
seed=910068
duration_s=30
warmup_s=4
drain_s=60
topology={width_km=8,height_km=2,relay_count=8,camera_count=4,archive_count=5,viewer_gateway_count=1,gateway_positions_km=[[1,1],[7,1]],camera_hops=[1,4]}
video={bitrate_kbit_s=300,frame_rate=10}
viewers={count=2,cameras_per_viewer=2,archive_reader_count=0}
wired.delay_ms=0
archive={disk_count=2,segment_mib=0.05}
[[event]]
at_s=13.978
action="kill"
target="gateway:1"
duration_s=4

[[event]]
at_s=14.021
action="throttle_wired"
target="gateway:0"
duration_s=4
rate_mbit_s=1
[[event]]
at_s=17.814
action="throttle_wired"
target="gateway:2"
duration_s=4
rate_mbit_s=3
```
