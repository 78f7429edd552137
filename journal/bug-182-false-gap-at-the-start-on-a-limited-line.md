# Bug 182: on a limited line, a subscription began with a false gap

- **Found by** a model that checked a record of clients' requests.
- **Symptom.** At 3 Mbit/s, 2 to 3 of 12 starts of `watch` reported the camera's whole past as missing by `radio_loss`.
- **Cause.** A cached block counted as priming only if `now - min_age` preceded the subscription, and `now` includes the
  block's transfer time.
- **Fix.** In both clients, the first block is priming if its first frame certainly preceded the subscription, which
  allows about 0.5 s more. On a line that is slower still, the gap's cause is `slow_connection`.
- **Rejected.** Judging by `earliest_capture_time`. It is only a lower bound, and campaign seed 20 then had a gap
  without a report.
- **Test.** Three cases after the first in `tests/client/vectors.json`. The first of them failed without the fix.
- **Cost.** None.
- **Open.** On such a line the range still starts at block 0, since the client cannot prove that the first block is cached.
  `StreamCursorTest.ReportsThePastAsMissingIfTheFirstCachedBlockTakesASecond` is the expected failure. A mark from the gateway
  needs a new message, and was not tried.
