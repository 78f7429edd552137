# Cameras stayed on a gateway that could not save

- **Found by** a model that tested the camera node.
- **Symptom.** A gateway reached its peer but no archive node, and 0 of 55 s of its camera's footage were saved.
- **Cause.** A gateway made itself a last resort only if it had lost both its peers and the archive.
- **Fix.** Feedback has a flag for "too few of this camera's replicas are reachable and writable". A camera leaves a gateway that has
  set it for 2 s during which another gateway has not.
- **Rejected on paper.** Calling that gateway isolated. An outage of the archive itself would fail every gateway's readiness
  check, and move all cameras to whichever gateway noticed last. With many archive nodes, the quorum also differs by camera.
- **Test.** `Backfill.MovesCamerasOffAGatewayThatReachesItsPeerButNoArchiveQuorum`.
- **Cost.** The other gateway carries both loads meanwhile. A standby gateway answers every 5 s, so the move takes up to 7 s;
  those blocks are backfilled. Both the camera node and the gateway need this version.
