# 505: `--new-gateway-keys` confirms a wrong setting of the same run

- **Found** by [a review](../reviews/review-fleet-trials-and-reserve.md), with a wrong video source. `apply` exits with 1 and names the camera, but the source stays.
- **Cause.** The gateways restart with their new keys first, so no video arrives when a node gets its files, and its baseline is empty.
- **Open.** A revert would restore the stolen keys, and refusing the run would delay a revocation. The keys and the settings would have to be two steps of `apply`.
