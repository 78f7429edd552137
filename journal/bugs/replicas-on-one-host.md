# `provision` put a camera's replicas on one host

- **Found by** a study of the archive's limits, which tried one archive row per disk.
- **Symptom.** With 12 rows at each of three positions, all three replicas of 328 of 400 cameras were at one position. On
  another map, 177 were at one and 223 at two. By hash, 304 of 400 cameras had two replicas on one host.
- **Cause.** Placement knew nodes and distances, and no hosts. The nearest three nodes are one host's disks.
- **Fix.** Rows share a host if they have the same IP address or `host`. `place_cameras` ranks an unused host before load and
  distance, and `balance_cameras` moves a replica only to an unused host or within its own. A replica that shares a host becomes
  a former one, which reads still ask. All 400 cameras are now on three hosts, with 33 or 34 on each node, also after an upgrade
  from the files of 0.8.0. That upgrade moved 337 replicas of hashed cameras, and 577 of placed ones: the least possible.
- **Default addresses** differ for every row, so they say nothing about hosts. Rows at one position are then presumed to share
  one. The presumption places new cameras, but moves no footage without `--place-cameras`: it is wrong for three servers in a
  rack, and the needless copies could push footage out of the quota. With under three positions it cannot help, and is dropped.
- **Rejected.** A hash that knows hosts would spare the restart of the wired nodes for each new camera, but needs a new registry
  and node format, and a second set of rules for which changes hide footage. Listing the cameras needs neither.
- **Too few hosts.** A new installation is refused, unless it is a trial on loopback. An existing one gets the best spread and a
  warning, since a refusal would also block the revocation of a key.
- **Tests.** `SharedHosts*`.
- **Open.** Rows with different addresses, no `host` and no coordinates cannot be recognized as one machine. Archive nodes could
  report their machine ID, so that `status` names such a pair.
