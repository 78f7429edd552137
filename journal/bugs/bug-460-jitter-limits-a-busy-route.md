# Bug 460: jitter makes a busy route shed (open)

- **Symptom.** The route of `LinkJitter.DoesNotThrottleABusyRoute` is 0.90 viewable on average over seeds 1 to 12, and 0.38 at worst, although its radios are a quarter
  busy. Ten of these seeds gave 0.997 on c9c022c0, and 0.991 with the first [changes to block delivery](../block-delivery.md) alone, and 0.94 after 3bc71d59. It was not bisected.
- **Cause.** Samples of seed 5 showed two errors. `ChannelMeter` takes jitter for the costs of reception, channel access and retries, so its utilization reaches 1.
  And the ambient delay is sampled only in drains, which start at a wait of 40 ms, so for seconds it stayed at 0 to 26 ms beside waits of 30 to 50. The window then leaves a standing queue.
- **Tried.** 100 ms more window gave 0.998 on the older link layer. Counting the ambient delay four times gave 0.993 on seeds 21 to 32, but 0.47 on seed 1. Doing so only below a
  utilization of 0.5 gave 0.97 on 20 seeds. Neither was kept.
- It has no expected-failure test, since any change of timing changes which seeds fail.
