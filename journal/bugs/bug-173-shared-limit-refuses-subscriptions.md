# Bug 173: 16 connections could use up all viewers' subscriptions to unknown cameras

- **Found by** a model that reviewed the fix of bug 61.
- **Symptom.** After 16 connections had 16,384 each, another viewer's subscription to a camera that was about to be
  added never started, against promise H41.
- **Cause.** The limit for the whole gateway refused whoever came last.
- **Fix.** Only the limit per connection refuses a subscription. The total has room for 128 full connections, and beyond
  it the fullest closes.
- **Test.** `ViewerLimit.OthersSubscriptionsToUnknownCamerasDoNotCostAViewerItsOwn`, which failed without the fix.
- **Cost.** These subscriptions can take eight times as much memory.
