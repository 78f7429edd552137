# Bug 231: on a slow line, `watch --stream best` reported played blocks as missing

- **Found by** a model that tested the fix of bug 214, which extended it to cameras without a substream.
- **Symptom.** In 42 s, five clients reported 9 gaps from block 0 in mid-session. 0.6.0 and `--stream main` reported none.
- **Cause.** A subscription's first gap starts at block 0, and `watch` subscribed again at the start and end of each overload.
- **Fix.** `watch` removes from that gap what it has delivered or reported. It keeps requesting an absent substream, so it
  subscribes again only once. The script then found none.
- **Test.** `GapFilterTest.FirstGapOfALaterSubscriptionOmitsDeliveredAndReportedBlocks` and
  `OverloadPolicyTest.KeepsRequestingAnAbsentSubstreamUntilItArrives`, which need the new code. Only the script checks the command.
- **Cost.** None. Changing the cursor was rejected, since the console ignores a gap from block 0 and would have shown this one.
