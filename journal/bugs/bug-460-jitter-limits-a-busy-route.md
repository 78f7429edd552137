# Bug 460: jitter made a busy route shed

- **Symptom.** The route of `LinkJitter.DoesNotThrottleABusyRoute` was 0.952 viewable on average over seeds 1 to 24, and 0.38 on seed 11, although its radios are a quarter busy.
- **Cause.** The ambient delay is sampled from an aggregate that leaves while nothing is in flight, and a drain closed the window until then. But feedback leaves whatever the window,
  and with a round trip of 80 ms a relay nearly always has some in flight. On seed 11, a relay's drains stopped its video for up to 0.5 s and gave no sample, so its ambient delay
  stayed at 14 ms beside waits of 40. Its window was then a third of a round trip.
- **Fix.** Only inbound frames count for a drain and for an unloaded sample. The same seeds give 0.997 on average and 0.975 at worst, with nothing shed or late. The rest is overtaken blocks.
- **Tried.** An ack often covers the unloaded aggregate together with later ones, which discards the long samples. Deriving the sample from `max_ack_delay` gave 0.998 by itself, and 0.997 or 0.999
  in two forms with the fix, which is within the noise. Counting the ambient delay four times gave 0.47 on one seed.
- **Left.** `ChannelMeter` takes such jitter for the costs of reception and channel access, which doubles its utilization. `field_radio_loaded` had [another cause](../block-delivery.md).
- **Tests.** That test, now with seed 11 and a limit of 0.95, and `ChannelSchedulerTest.ADrainEndsWhileOutboundFramesAreInFlight`.
