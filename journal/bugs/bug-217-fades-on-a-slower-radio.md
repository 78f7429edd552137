# Bug 217: long fades on a 5 Mbit/s radio made a camera shed

- **Found by** a model that tested the core. A variant of [bug 36](bug-036-decode-ratio-in-long-fades.md).
- **Symptom.** Without link retries, a 400 kbit/s camera decoded 48 to 85% of its captured blocks in fades of 250 ms, although the route had 2.4 Mbit/s on
  average. 0.7.0 kept late video longer, after which nearly all blocks that were sent decoded, but the camera shed up to 74%.

## Causes and fixes

| cause | fix |
| --- | --- |
| A fade's queue raises the load cost, which counted as overload after 4 s. | A cost that the price explains shows idle radios. Such a queue causes shedding only after 12 s. |
| The gateway reported a decoded block before a fade had let its last symbols through. They counted as lost, and the send ratio rose to 8, which did overload the route. | The report waits for a much later block, as that of an undecoded block did. |
| The early report of heavy loss had the same error. | It waits for the second block after it. |
| Symbols that expired in a queue counted as loss if no packet carried the relay's mark. | A block that is sent at a price of 1.5 s counts as congested. |
| An unwatched camera resumed with a probability of 0.22 per GOP, even on an idle route. | That doubles with every 2 s of idle radios. |

| 72 seeds in `simulate` | shed: mean | highest | on time | seeds that miss promise 4 |
| --- | --- | --- | --- | --- |
| 0.7.0 | 0.201 | 0.74 | 0.72 | 8 |
| The first two fixes and the last | 0.025 | 0.59 | 0.87 | 8 |
| And the third | 0.008 | 0.36 | 0.89 | 9 |
| And the fourth | 0.006 | 0.18 | 0.90 | 11 |
| And the [reserve](bug-109-relaxed-tests.md) | 0.005 | 0.08 | 0.90 | 8 |

**What failed.** Judging a fade by a low price alone left 0.11 shed. A narrower margin in long queues shed less, but missed promise 4 in 21 of 36 seeds.
Resuming faster whenever the price was low made an overloaded route's cameras resume together: the live ratio fell from 0.998 to 0.983.

**Tests.** `Coding.DecodesInLongFadesOnARadioWithLittleSpareAirtime`, and those of `RateControllerTest`, `RedundancyControllerTest` and `BlockAssemblerTest`.

**What then remained.** One of the first test's 12 seeds shed one GOP. In the traced runs, a series of fades left a backlog of several
seconds, which then kept the radios busy. That looks like overload to the camera, and to relays, which expire video. So 8 of the 72 runs of 180 blocks decode only 96 to 98.9%.

**Cost.** A bottleneck that utilization does not show can cause shedding 8 s later. A camera that stops sending gets its last reports up to 6 s later.

That delay froze pictures on half-duplex radios. [Bug 302's fix](bug-302-half-duplex-overload-is-taken-for-fade.md) raised the share shed to a mean of 0.047, and at most 0.38.

**Fixed** in the relays, which [report no shortage for a fade's backlog](../block-delivery.md). 24 fresh seeds shed nothing, and one of their blocks did not decode.
