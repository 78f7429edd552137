# Bug 246: a long route with 30 ms per hop misses the live deadline (open)

- **Found by** the fault campaign: seed 930268 failed its recovery check, with 8.9 of 10 s live.
- **Symptom.** On a ridge line of about 15 lossy hops of 30 ms at 5 Mbit/s, 5 to 12% of the farthest camera's blocks are reported missing. It needs no fault,
  and `up` shows it too (11%). The blocks are saved, the longest freeze is 1 s, and the five promises hold.
- **Not a regression.** The failing scenario is the seed's third, which 0.6.0 does not generate. Both versions ran it without `archive.add_at_s`,
  in 18 variants of `bitrate_spread`:

  | farthest camera, after the faults | 0.6.0 | now |
  | --- | --- | --- |
  | Undelivered, of 1,872 blocks | 143 | 157 |
  | Capture to decoding, p50 and p99 in ms | 1,339; 1,765 | 1,349; 1,795 |
  | Variants with 3 or more undelivered blocks in the checked 10 s | 2 | 3 |

- **Cause.** A gateway bounds a block's age by the echo of its own time, so the bound includes the delay from the gateway to the camera, here 350 to 390 ms.
  It therefore withholds a block that is decoded after about 1.63 s. A block takes 0.47 s to fill, and its slowest packet needs link retries on many
  hops, so one block in twelve is withheld or overtaken.
- **No fix was tried.** Subtracting half of the round trip would understate the age on an asymmetric route, and break promise 2. Repair symbols on long routes,
  with link retries on, might shorten the wait for the slowest packet.
- **Test.** `CampaignScenario.MissesTheLiveDeadlineOnALongRouteWithoutFaults` is the expected failure. The recovery check is unchanged, so a campaign can still fail on such a map.
