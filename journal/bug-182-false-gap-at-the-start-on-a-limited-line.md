# Bug 182: on a limited line, a subscription began with a false gap

- **Found by** a model that checked a record of clients' requests.
- **Symptom.** At 3 Mbit/s, 2 to 3 of 12 starts of `watch` reported the camera's whole past as missing by `radio_loss`.
- **Cause.** A cached block counted as priming only if `now - min_age` preceded the subscription, and `now` includes the
  block's transfer time.
- **Fix.** In both clients, the first block and any late one are also priming if they ended before the subscription.
- **Test.** The case "cached blocks that a slow line delays…" in `tests/client/vectors.json`, which failed without the
  fix.
- **Cost.** None.
