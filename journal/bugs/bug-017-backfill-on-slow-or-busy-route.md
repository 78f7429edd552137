# Backfill never saved a large block over a slow route

- **Found by** a model that tested the camera node. The audit had shown the starvation under load.
- **Symptom.** Over 400 kbit/s, no block above about 65 kB was saved in 110 s.
- **Cause.** A block was paced for at least 100 kB/s, so its last packets expired in every attempt. Separately, a price over 15 ms or
  a CPU delay over 20 ms stopped backfill for as long as it lasted.
- **Fix.** `BackfillRateLimit` halves the rate after an attempt that was not saved although the gateway had an archive quorum, and raises
  it after one that was. The retry delay counts from the attempt's end. The pacing interval grows with the window, since 33 ms
  could not send less than half a symbol per interval. After about 35 s without spare capacity, backfill sends one block at a time.
- **What failed.** Multiplying the limit by the load factor counted a slow route twice: at 120 kbit/s, two of an outage's
  blocks were still unsaved after 400 s. The lower of the two rates applies now, and they were saved after 350 s. Rising
  straight back to a rate that had failed wasted every other attempt; with a slower rise near it, they took 235 s.
- **Tests.** `Backfill.SavesKeyframeBlocksOverARouteFarSlowerThanTheVideoWas` and
  `RateControllerTest.BackfillContinuesOneBlockAtATimeOnARouteThatStaysBusy`.
- **Cost.** A failed attempt is wasted whole, so a very slow route is used far below its rate. A route that has no airtime left
  beside live video still cannot drain a spool.
- **Cost in `simulate`**, for bugs 13, 14, 16, 17 and 18 together. `overload_recovery`'s viewable ratio fell from 0.8522 to 0.8463, below its
  target of 0.85, and by 0.002 on each of two other seeds. The cause was not traced. `overload`, `overload_no_retry`, `valley_no_retry`,
  `chain_30_percent`, `slow_cpu`, `camera_outage` and `night_backfill` met their targets.
