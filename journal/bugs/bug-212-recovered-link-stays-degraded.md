# Bug 212: a link that recovered with more delay stayed degraded

- **Found by** a model that tested the core.
- **Symptom.** No picture for 8 s after a degraded link had recovered with 60 ms more delay each way.
- **Cause.** Only the answer to the newest test probe counted, and the next probe left before it arrived.
- **Fix.** The answer to any outstanding test probe counts. The picture returns after 0.8 s.
- **Test.** `LinkHealthTest.PassesATestWhoseAnswersArriveAfterTheNextProbe`.
