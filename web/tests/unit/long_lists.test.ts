import assert from "node:assert/strict";
import { it } from "node:test";
import { OverlayMap } from "../../src/app/overlay_map";
import { parseJsonList, sortInSlices } from "../../src/app/time_slices";

const parseText = (text: string) => parseJsonList(Buffer.from(text), "id");

it("parses a long list in slices, whatever its names hold", async () => {
  const cameras = Array.from({ length: 20_000 }, (_, id) => ({
    id,
    name: 'éééééééé},{"id":1}]}\\',
    links: [{ to: 1 }, { to: 2 }],
  }));
  const text = JSON.stringify({ cameras });
  let hasYielded = false;
  setImmediate(() => (hasYielded = true));
  assert.deepEqual(await parseText(`${text}\n`), cameras);
  assert.ok(hasYielded);
  assert.deepEqual(await parseText(JSON.stringify({ cameras }, null, 1)), cameras);
  assert.deepEqual(await parseText('{"cameras":[]}'), []);
  await assert.rejects(parseText(text.slice(0, -3)));
});

it("replaces values of a map in its order", () => {
  const map = new OverlayMap(new Map(Object.entries({ a: 1, b: 2 })), new Map([["a", 3]]));
  assert.deepEqual(
    [[...map], [...map.values()], map.get("b"), map.size],
    [Object.entries({ a: 3, b: 2 }), [3, 2], 2, 2],
  );
});

it("sorts a long list in slices, and keeps the order of equal items", async () => {
  const items = Array.from({ length: 20_001 }, (_, index) => ({ index, key: (index * 7919) % 5000 }));
  const compare = (left: { key: number }, right: { key: number }): number => left.key - right.key;
  assert.deepEqual(await sortInSlices(items, compare), [...items].sort(compare));
});
