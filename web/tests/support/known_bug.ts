import assert from "node:assert/strict";

/** The counterpart of EXPECT_KNOWN_BUG: fails once the README's known issue `number` no longer shows. */
export function expectKnownBug(number: number, promiseHolds: boolean) {
  assert.equal(promiseHolds, false, `bug ${number} no longer shows; assert the promise, and update the README`);
}
