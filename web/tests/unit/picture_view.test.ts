import assert from "node:assert/strict";
import { it } from "node:test";
import { isSameView } from "../../src/steering/picture_view";

it("loops only the pictures of one direction, or all of a fixed camera", () => {
  const makePose = (bearing_deg: number) => ({ bearing_deg, tilt_deg: 0, field_of_view_deg: 60, moving: false });
  assert.deepEqual(
    [makePose(0.2), makePose(60), null].map((pose) => isSameView(makePose(359.8), pose)),
    [true, false, false],
  );
  assert.ok(isSameView(null, null));
});
