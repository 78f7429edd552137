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
- **Second fix.** On a slower line, or behind other cameras' first blocks, the range still began at block 0. The gateway now sends
  StreamStart ahead of the video. It bounds the first block's capture on the client's clock, by the connection's clock bound plus
  its first round trip, so the block's transfer time no longer matters. A gap cannot begin before such a block.
- **Tests.** `SlowLine.SubscriptionsDoNotReportTheCamerasPastAsMissing` and three more vectors. Both suites fail without the fix.
- **Cost.** One message of 27 bytes per subscription and stream. Earlier clients drop it, and count it as malformed.
