# Bug 29: the pacer fell to its floor and barely recovered

**Found by** models that tested the camera and the mesh. Jitter of 5 to 50 ms left 0% of the video on time. A file copy over
the radio, or clock drift on an idle link, kept a relay dark for half a minute after the cause had ended.

**Cause.** Every delay over 4 ms counted as the node's own queue. At 50 kbit/s a sample raised the rate by 0.2%, and a
modelled backlog was never lowered, so almost nothing left that could give a sample.

**Fix.**

- `AmbientDelay` estimates the delay that own frames cannot have caused, and the pacer tolerates it.
- After four frames in a row that take half the predicted time, the rate rises by up to half per sample.
- A backlog that blocks packets for 250 ms is discarded. The configured rate still holds.
- The base delay of an idle link follows 1,000 ppm.
- On a link whose timeout exceeds 60 ms, a resend waits for no probe, and video that was lost twice takes two links. That
  also made `KeepsThePromisesWithALongHopDelay` pass on 24 of 24 seeds; just before, it missed on 4.

The scripts: 99% on time under jitter, live at once after the copy, and a gap of 0.7 s after the drift.

**What failed.** A slow radio and a stalling one both look like ambient delay.

| attempt | result |
| --- | --- |
| Any delay of a lone long frame is ambient, and acks do not count as queued | Freezes of 20 s in severe overload on slow radios |
| Any sample proves a rate | False on rarely used links, whose base delay includes a queue |
| Jitter counts at any rate | `field_radio` fell from 0.992 to 0.968 viewable |
| Fast increase after any four samples without a correction | `live_ratio` in severe overload fell from about 0.80 to 0.76 |
| No early resends at any low pacer rate | Jitter lowers an idle node's rate too, and 3% of its blocks were overtaken |
| Early resends on loaded slow radios too | `Overload.WithoutSubstreams…` failed, with 0.667 viewable |

**Tests.** `PacerRecoveryTest`, on 12 seeds: video flows through jitter and beside foreign traffic, and 70% of the true rate is
back within 5 s of a throttle, jitter, foreign traffic or a step in delay. `LinkJitter.DoesNotThrottleAnIdleRoute`.
`BaseDelayFilterTest.DriftOnAnIdleLinkIsNoQueue`.

**Busy links.** The estimate counted only below 10 Mbit/s and for 32 frames, so jitter held radios of 60 Mbit/s to about 5. Lifting those
limits cost field radios, whose stalls look alike: 0.88 viewable against 0.94. Now a burst of at most 10 frames that takes four times its
proven airtime shows jitter at any rate, and a known ambient delay may grow to 256 frames. For 12 Mbit/s over three hops of 2 to 80 ms,
the viewable ratio rose from 0.19 to 0.93. The tests are `LinkJitter.DoesNotThrottleABusyRoute` and `HeavyJitterTest`.

**Left.** With 5 to 120 ms on each of 8 lossy hops, much video was late. [Bug 246's repair symbols](bug-246-late-blocks-on-long-route.md) help, but a link keeps its order, so
a busy one delays by nearly its maximum. Those delays, the block's filling and the age bound then take about 1.6 s, and each retry 0.2 to 0.5 s more. On time, over 12 seeds:

| | 100 kbit/s | 1.5 Mbit/s | 100 kbit/s on radios of 2 Mbit/s |
| --- | --- | --- | --- |
| 0.7.0 | 0.77 | 0.29 | 0.43 |
| With repair symbols | 0.93 | 0.61 | 0.40 |

On slow radios no burst proves jitter, so a saturated node's ambient delay decays, and its rate falls to the floor. These attempts were undone:

| attempt | result |
| --- | --- |
| Repeating video on a sole link after 40 ms | 0.945 against 0.924 in the first column, but 0.34 against 0.41 in the last, and 40% more airtime |
| The ambient delay does not make a link slow | 0.96 and 0.74 in those columns together with the next row, but loaded field radios fell from 0.94 to 0.85 in a similar pair |
| No fast decay while a recent frame took under half of the ambient delay | 0.66 in the last column. Overload's mean stayed at 0.70, but `Overload.SpendsSomeMainVideo…` fell from 0.59 to 0.53 on its seed. Worth retrying once that test has a margin. |
| The same, counting only frames of a node that holds packets back | 0.51 in the last column, and no gain in the others |

The expected failure is `LinkJitter.DelaysVideoWithOver100MillisecondsOnEachOfEightHops`, on eight seeds. `VideoFlowsThroughJitter` once missed on 1 of 200 seeds.

**Cost.** One run each of `simulate`, for all of the mesh's fixes together. The later runs also include that day's changes to
the camera and gateway. Only `field_radio` was rerun after the last changes to early resends and to bug 27's fix.

| scenario | figure | 0.5.0 | after |
| --- | --- | --- | --- |
| `valley` | `viewable_ratio`; p99 latency in ms | 1; 152 | 1; 150 |
| `weather` | The same | 1; 303 | 1; 302 |
| `relay_failures` | The same | 0.99965; 164 | 0.99948; 169 |
| `field_radio` | The same | 0.9920; 664 | 0.9958; 657 |
| `overload` | `goodput_over_bound`; `live_ratio_p1`; longest freeze in ms | 0.763; 1; 367 | 0.776; 0.992; 533 |

Every target is met, except `field_radio`'s 600 ms, as before. Airtime changed by at most 1.1%. A harsher case does lose:
170 cameras at one gateway on field radios that suddenly slow to 35%. With limits of 24 and 36 tolerated frames, on either side
of the chosen 32, 0.52 to 0.61 was viewable, against 0.63 to 0.64 with the pacer's changes off.

**Since the [link model](../link-model.md),** a link's rate no longer comes from delays. The three columns are 0.96, 0.96 and 0.76, on 12, 4 and
12 fresh seeds. The worst seed is still under 0.95. The two `LinkJitter.Delays…` tests hold the expected failures, and `PacerRecoveryTest` is `RateRecoveryTest`.

**Since the [changes to block delivery](../block-delivery.md),** the first column is 0.978 on eight fresh seeds and at least 0.967, so its test is an ordinary one. The last is 0.95, and at least 0.89.
