# Details from docs/promises.md

These passages stood in [that page](../../docs/promises.md) before it was [shortened](../manual.md). The code has the current constants.

## 2. In order, once, within 2 s

- A source that gives no clock reading can delay its video unnoticed. It is marked as [age unverified](../../docs/video-sources.md#limits),
  except in `live.ts` and snapshots.

## 5. Rerouting within 5 s

**Known miss.** Without link retries, a route that loses over about 85% of the symbols carries no picture. A camera without a
substream can miss the limit if its route can barely carry its keyframes, or if its GOP exceeds 4 s and an outage or overload costs it a block for good.
