import assert from "node:assert/strict";
import { it } from "node:test";
import { OverlayMap } from "../../src/app/overlay_map";
import { parseJsonList } from "../../src/app/time_slices";

it("parses a long list in slices, whatever its names hold", async () => {
  const cameras = Array.from({ length: 20_000 }, (_, id) => ({
    id,
    name: '},{"id":1}]}\\',
    links: [{ to: 1 }, { to: 2 }],
  }));
  const text = JSON.stringify({ cameras });
  let hasYielded = false;
  setImmediate(() => (hasYielded = true));
  assert.deepEqual(await parseJsonList(`${text}\n`, "id"), cameras);
  assert.ok(hasYielded);
  assert.deepEqual(await parseJsonList(JSON.stringify({ cameras }, null, 1), "id"), cameras);
  assert.deepEqual(await parseJsonList('{"cameras":[]}', "id"), []);
  await assert.rejects(parseJsonList(text.slice(0, -3), "id"));
});

it("replaces values of a map in its order", () => {
  const map = new OverlayMap(new Map(Object.entries({ a: 1, b: 2 })), new Map([["a", 3]]));
  assert.deepEqual(
    [[...map], [...map.values()], map.get("b"), map.size],
    [Object.entries({ a: 3, b: 2 }), [3, 2], 2, 2],
  );
});
