# 478: a crippled relay can get a proof

- **Found** by `test_a_rate_that_carries_calls_but_no_video_reverts`: `apply` confirmed a rate of 0.06 Mbit/s and exited with 0, once in 46 runs, at a load average of about 100.
  That was before the [baseline covered a short stall](../trial-health.md#a-stall-just-before-the-order), which may have been the cause. The run was not traced, and 17 later ones did not repeat it.
- **The other possible cause remains.** Behind that rate, the camera is live for about 1 s after each picture. Traces show stalls as short as 0.1 s, and 2.9 s without one.
  The leader samples every 500 ms, and a proof takes 3 s.
- **Open.** A proof could count the blocks that arrive, or the share of the soak without a stall.
