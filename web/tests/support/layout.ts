import assert from "node:assert/strict";
import type { Page } from "playwright-core";

/** Fails if the element is hidden, leaves the screen or is clipped. */
export async function assertLegible(page: Page, selector: string, minWidth = 1) {
  const element = page.locator(selector).first();
  await element.waitFor();
  const { x, width } = (await element.boundingBox())!;
  assert.ok(x >= 0 && width >= minWidth && x + width <= page.viewportSize()!.width, `${selector}: ${x} + ${width} px`);
  const isClipped = await element.evaluate(({ scrollWidth, clientWidth }) => scrollWidth > clientWidth + 1);
  assert.equal(isClipped, false, `${selector} is clipped`);
}
