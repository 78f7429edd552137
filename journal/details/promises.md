# Details from docs/promises.md

These passages stood in [that page](../../docs/promises.md) before it was [shortened](../manual.md). The code has the current constants.

## 2. In order, once, within 2 s

- A source that gives no clock reading can delay its video unnoticed. It is marked as [age unverified](../../docs/video-sources.md#limits),
  except in `live.ts` and snapshots.
