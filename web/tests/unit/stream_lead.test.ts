import assert from "node:assert/strict";
import { it } from "node:test";
import { type Delivery, replayDeliveries } from "../support/delivery_replay";

// Relays serve the substream first, and a main block whose first symbol arrives last has no early frames.
it("LivePlayer shows nearly every picture while whole main blocks arrive 250 ms after the substream", () => {
  const deliveries: Delivery[] = [];
  for (let index = 0; index < 400; ++index) {
    const [timeMs, blockIndex, frameCount] = [index * 50 + 100, Math.floor(index / 10), (index % 10) + 1];
    deliveries.push({ timeMs, isSubstream: true, blockIndex, frameCount, isComplete: false });
    if (frameCount < 10) continue;
    deliveries.push({ timeMs, isSubstream: true, blockIndex, frameCount, isComplete: true });
    deliveries.push({ timeMs: timeMs + 250, isSubstream: false, blockIndex, frameCount, isComplete: true });
  }
  deliveries.sort((left, right) => left.timeMs - right.timeMs);
  const { shownCount, capturedCount } = replayDeliveries(deliveries, 5000);
  assert.ok(shownCount >= 0.9 * capturedCount, `shownCount ${shownCount}, capturedCount ${capturedCount}`);
});
