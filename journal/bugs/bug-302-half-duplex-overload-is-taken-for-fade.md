# Bug 302: an overload of half-duplex radios was taken for a fade

- **Found by** a model that tested the mesh's fixes, in `simulate`. [Bug 217's fix](bug-217-fades-on-a-slower-radio.md) caused it, before its release. On the real programs
  with one shared channel, both versions froze for over 5 s in some runs, so that gave no verdict.
- **Symptom.** With limited link retries, cameras shed only after 12 s of overload, and both streams froze for up to 11 s.
- **Cause.** A half-duplex relay's utilization omits the time in which it receives, so its queue looked like that of a fade. The same error made cameras resume sooner.
- **Fix.** The test for a fade uses the routing cost, which includes that airtime. A queue also counts as overload once neither stream has had a confirmed picture for 2.5 s, half
  of promise 5's limit. Resuming speeds up only on a route without load or queue.

  | in `simulate` | 0.7.0 | before | after |
  | --- | --- | --- | --- |
  | 6 cameras on 3 hops, 32 seeds: violations of promise 5; live ratio | 0; 0.96 | 47; 0.83 | 0; 0.93 |
  | 5 cameras on 4 hops, 24 seeds, run only after the choice | 5; 0.95 | 16; 0.89 | 1; 0.93 |
  | Bug 217's fades, 72 seeds: mean and highest share shed | 0.20; 0.74 | 0.005; 0.08 | 0.047; 0.38 |

- **What failed.** The routing cost without the limit on a freeze cost nothing in the fades, but left 13 violations. A lower threshold for idle radios, or a shorter wait than 12 s,
  left 3 to 27.
- **Tests.** `Overload.OfHalfDuplexRadiosWithoutLinkRetriesIsNotTakenForAFade`, `RateControllerTest.WithoutLinkRetriesHiddenAirtimeOrAFreeze…`.
- **Cost.** The last row: a fade that freezes both streams for 2.5 s causes shedding again. The live ratio stays 0.03 below that of 0.7.0.
