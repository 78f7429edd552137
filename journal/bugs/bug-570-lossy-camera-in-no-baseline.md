# Bug 570: a camera that loses blocks was in no relay's baseline

Fixed. Found by reading 34f56fa2, in [the last audit](../reviews/review-growth-last-audit.md).

- **Cause.** That commit made a proof need 3 s without a lost block. A trial's baseline has only cameras with a proof, so a camera without a substream that was live
  but lost a block every 3 s no longer counted. A relay's change that then stopped its video was confirmed. Before that commit, it reverted.
- **Fix.** If no camera behind a relay has a proof, its baseline has those that are live with recurring gaps. Any picture proves them, as it did for a camera node's own trial.
- **Cost.** If such a camera's source fails during the trial, the relay reverts a harmless change.
- **Test.** `TrialHealthTest.ExpectsPicturesOfACameraThatAlreadyLosesBlocks` failed without the fix. No run of the real programs had such a camera.
