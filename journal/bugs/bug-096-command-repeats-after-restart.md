# 96: a steering command ran twice after the camera node restarted

**Found by** a model that tested steering. The manual said both "at most once" and that a restart forgets (D24).

**Symptom.** A relative aim, repeated with the same `client` and `sequence`, turned the camera again. The holder was gone.

**Cause.** Only the node's memory held the sequences and the lease.

**Fix.** A gateway records each client's last command with the boot that it went to, tells its peers at once, and again
when one connects. A command for which another boot is on record is answered from the record: applied, unconfirmed or
superseded. Gateways also enforce the previous boot's lease until it ends or the new boot grants one. The records travel
in a report's place, where 0.5.0 ignores them, so no format changes.

That alone failed if the node and all gateways restarted. So the node also copies its sequences, results and lease to the
file `steering`, in the background.

**Tests.** `SteeringMeshTest.SequencesAndTheLeaseOutliveTheCameraNodesDiskAndAGateway` and
`SequencesAndTheLeaseOutliveTheCameraNodeAndAllGateways`, one for each copy.

**Rejected.** The disk alone: it needs a sync before each command, four times a second during a move, on a disk that may
stall, be full or be read-only.

**Cost.** One small message per command and peer, and up to two synced writes per command. Both copies are lost only if the
node dies before its write completes, or loses its disk, and every gateway that knew of the command restarts too.
