# 560: backfill at its floor saves nothing in a lasting overload

- **Found** by a model that [reviewed the floor's test](../reviews/review-0.9.0-upgrade.md#three-changed-tests), which checks the rate and not its result.
- **Symptom.** Three cameras of 1.5 Mbit/s share a chain of three hops at 4 Mbit/s for 400 s, on seeds 1 to 3. The floor's traffic takes airtime and saves no block:

  | floor, bytes/s | share of the last hop's airtime | transfers finished | blocks saved |
  | --- | --- | --- | --- |
  | 1,000 | 0.6% | 20 | 0 |
  | 2,000, about the former floor | 1.2% | 50 | 6 |

- **Cause.** At the floor, symbols leave 1.4 s apart, and the gateway abandons an assembly after `kAssemblyLifetime`, 2.8 s, without one. A trace of seed 1 shows
  an attempt being abandoned after every 1 to 16 symbols, of about 90, mostly with no symbol missing. So the variation of the wait behind live video is enough.
- **Effect.** The footage stays in the spool, and is saved after the overload. A working floor would save only 0.5% of it meanwhile.
- **Open.** An undecoded backfill assembly could live for the camera's longest pause plus a backfill packet's expiry, 5.8 s. An expired packet would still void the attempt.
  Sending nothing while cameras shed would free the airtime. Neither was tried.
- **Test.** `Backfill.SavesBlocksAtItsFloorInALastingOverload`, an expected failure.
