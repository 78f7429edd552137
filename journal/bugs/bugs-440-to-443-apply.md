# Four faults of `apply`

Found in [the review of fleet management](../reviews/review-fleet-and-fire.md), on the programs. **All are fixed**, as [the design](../trial-health.md) describes; for 443,
each file is loaded by itself. `TrialHealthTest`, `ElectionTest` and `tests/deployment/apply_faults_test.py` test them. The rest of this page is the report.

## 440: a change that stops video is confirmed

A trial proves only that a gateway's call is answered. With `rate_mbit_s` of 0.001, 0.006 or 0.06 on a relay, the camera behind it stopped after the
confirmation. At 0.001 the relay was confirmed in 3 of 4 runs, and reverted in one. The next `apply` repaired it in all runs but one, which was stopped after 55 s.
The leader could withhold a confirmation while cameras that were live before the wave are not.

## 441: a new address without SSH

The neighbors reload at once, and send to the new address. The node needs a restart to listen there, and the order no longer reaches it. It was never on trial, so nothing
reverts. The manual says that a new address needs SSH; `apply` should refuse one without `--ssh`, and should fail for a node that answered before the change and not after it.

## 442: a gateway that is down blocks a rotation

`apply` stops before the first step if any gateway's action fails, since that gateway would return with the old key. The revoked node has lost its neighbors by then, but keeps a valid mesh key.

## 443: a damaged `release.bin` hides `fleet.bin`

`load_desired_state` reads both files or neither. A reload keeps the previous state, but a start has none.
