# 478: a crippled relay got a proof

- **Found** by `test_a_rate_that_carries_calls_but_no_video_reverts`: `apply` confirmed a rate of 0.06 Mbit/s and exited with 0, once in 46 runs, and once in 48 more with a trace.
- **Cause.** A proof was 3 s without a stall, but a camera is live for 1 s after each picture. In the traced run, one picture arrived each second for seven samples.
  A second way, found in the code: a source that failed for 3 s counted as a relay's proof.
- **Fix.** [A proof has no lost block](../trial-health.md#a-proof-has-no-lost-block-478), and a failed source confirms a relay only after 10 s.
- **Tests.** `FleetTest.ARateThatKeepsACameraLiveWithSinglePicturesReverts`, the "only keyframes" case of `RevertsASettingThatStopsInterruptsOrReducesVideo`, and
  `AShortFailureOfTheSourceDoesNotConfirmARelayThatStopsVideo`. Each fails without its fix.
- **What remains** is [550](bug-550-marginal-rate-is-confirmed.md).
