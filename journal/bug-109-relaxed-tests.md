# Bug 109: tests that were relaxed, or pass only on their seed (partly open)

- **Found by** a model that read the journal.
- **Symptom.** The audit allowed `best` to repeat 0.7 s, excused old video after a gateway's pause, and counted shed
  blocks as undecoded. Several scenario tests missed their limits on other seeds.
- **Fix.** The audit has lost both exemptions. It judges promise 4 on the blocks that were sent live; since bug 18's
  fix, its former count from the archive could no longer fail. `KeepsThePromisesWithALongHopDelay` now meets its 99% on
  24 of seeds 1 to 25, through the mesh's fixes; seed 23 gives 98.6%.
- **Open.** On seeds 71 to 78, all 16 long-fade runs have at least 99.2% on time, but two exceed the send ratio of 2.6
  (2.61 and 2.67), and five leave no camera within 30% loss. Nothing was tried for that. The audit still has its load of
  0.12, its tolerance of 0.3 s and its exemptions for stalls, and its flakiness was not examined.
- **Test.** `Coding.ExceedsTheSendRatioInLongFadesOnSomeSeeds` is the expected failure.
