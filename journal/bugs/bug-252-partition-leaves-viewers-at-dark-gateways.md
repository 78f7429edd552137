# Bug 252: a wired partition left viewers at gateways that the cameras had left

- **Found by** a model that tested the core with three and four gateways.
- **Symptom.** With two gateways on one side and the third and the archive on the other, `watch` showed `no_route` for
  39 of 40 s. The third had the camera.
- **Cause.** Each side has one majority, so neither is isolated. Cameras choose the side that can save, and clients
  leave only isolated gateways.
- **Fix.** While a camera has no route, a gateway names its unreachable peers in turn as the location. A client that
  reaches one moves there, as released clients do too. The script's longest freeze is 1 s.
- **Rejected.** Isolating the side without the archive. Cameras that reach only that side would lose their viewers, and
  a failure of the archive's site would isolate every gateway.
- **Test.** `SitePartition.ViewersFindEachCameraOnItsSide`, which failed without the fix.
- **Cost.** During a partition, the subscription to a dark camera crosses it every second. Its viewers also dial
  gateways that are down.
- **Limit.** `live.ts` and snapshots come from the gateway that is asked, so on the other side they have no picture, and
  `live` is false.
