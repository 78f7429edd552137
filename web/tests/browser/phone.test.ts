// Every view on a 390 px touch screen.
import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { waitUntil } from "../support/cluster";
import { Fixture, waitForTiles } from "../support/fixture";
import { assertLegible } from "../support/layout";

const VIEWPORT = { width: 390, height: 760 };

/** Each finger moves horizontally, between two fractions of the element's width. */
async function dragFingers(page: Page, selector: string, fingers: [from: number, to: number][]) {
  const session = await page.context().newCDPSession(page);
  const { x, y, width, height } = (await page.locator(selector).boundingBox())!;
  for (let step = 0; step <= 10; ++step) {
    const touchPoints = fingers.map(([from, to], id) => ({
      id,
      x: x + width * (from + ((to - from) * step) / 10),
      y: y + height / 3,
    }));
    await session.send("Input.dispatchTouchEvent", { type: step === 0 ? "touchStart" : "touchMove", touchPoints });
  }
  // A finger that is lifted in motion starts a fling, which the next tap would only stop.
  await sleep(300);
  await session.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [] });
}

describe("on a phone", () => {
  const fixture = new Fixture({ viewport: VIEWPORT, hasTouch: true, isMobile: true });
  const { cluster } = fixture;
  before(() => fixture.start());
  after(() => fixture.stop());

  it("fills the width with the wall, and edits it by touch", async (test) => {
    const page = await fixture.openConsole(test, "#/wall?cameras=1");
    await assertLegible(page, ".tile", 380);
    await page.getByLabel("Cameras and groups").tap();
    await page.tap(`.camera-list .row:has-text("Lone Mesa")`);
    await page.tap("text=Back to the wall");
    await waitForTiles(page, [1, 2]);
    await page.getByLabel("Remove Lone Mesa from the wall").tap();
    await waitForTiles(page, [1]);
    await page.goto(`${cluster.gateways[0]}/#/wall?cameras=${[...Array(16).keys()]}`);
    await assertLegible(page, `[data-camera="2"] .state:text("Live")`);
  });

  it("labels the smallest stills, and keeps the overview's search and scroll position", async (test) => {
    const listManyCameras = async (page: Page) => {
      const { cameras } = await cluster.callApi("cameras");
      const json = { cameras: Array.from({ length: 400 }, (_, id) => ({ ...cameras[0], id, name: `Tower ${id}` })) };
      await page.route("**/api/v1/cameras", (route) => route.fulfill({ json }));
    };
    const page = await fixture.openConsole(test, "#/overview", listManyCameras);
    await assertLegible(page, `.thumbnails [data-camera="1"] .state:text("Still")`);
    await assertLegible(page, `[data-camera="1"] .caption`);
    await page.getByLabel("Search cameras").fill("tower");
    const grid = page.locator(".thumbnails");
    await page.locator(`[data-tile="300"]`).scrollIntoViewIfNeeded();
    const scrollTop = await grid.evaluate((element) => element.scrollTop);
    assert.ok(scrollTop > 1000);
    await page.tap(`[data-tile="300"]`, { position: { x: 10, y: 30 } });
    await page.waitForSelector(".player");
    await page.goBack();
    await waitUntil("the position is restored", () =>
      grid.evaluate((element, top) => element.scrollTop === top, scrollTop),
    );
    assert.equal(await page.getByLabel("Search cameras").inputValue(), "tower");
  });

  it("magnifies, selects and exports in the player", async (test) => {
    const page = await fixture.openConsole(test, "#/camera/1");
    await page.waitForSelector(".player [data-state=live]");
    await assertLegible(page, ".player", 390);
    await dragFingers(page, ".zoom-area", [
      [0.4, 0.2],
      [0.6, 0.8],
    ]);
    await page.tap("text=/Reset [23]\\.\\d× zoom/");
    await dragFingers(page, ".track", [[0.5, 0.7]]);
    await assertLegible(page, "text=/(59|6\\d) s selected/");
    await page.tap("text=Export…");
    await assertLegible(page, "dialog");
    await page.getByLabel("Close").tap();
    await page.getByLabel("Clear the selection").tap();
    await page.waitForSelector("text=/s selected/", { state: "detached" });
    await page.getByLabel("Previous frame").tap();
    await page.waitForURL(/\?at=/);
    await page.getByRole("button", { name: "Live", exact: true }).tap();
    await page.waitForURL(/camera\/1$/);
  });

  it("finds cameras on the map, and locates a fire by touch", async (test) => {
    const page = await fixture.openConsole(test, "#/map?spot=45.005,-119.98");
    await assertLegible(page, ".map-area", 390);
    await page.tap("text=Watch on the wall");
    await page.tap("text=Locate");
    for (const camera of [0, 1]) await page.tap(`.wall [data-camera="${camera}"] .bearing-overlay > div`);
    await page.tap(".bearing-bar a");
    await assertLegible(page, "text=/Position 45\\.00[45]\\d, -119\\.9(80|79)\\d/");
  });

  it("shows alarms whole at every width", async (test) => {
    const page = await fixture.openConsole(test, "#/wall");
    const checkWidths = async (selector: string) => {
      for (const width of [320, 390, 730, 900, 1000]) {
        await page.setViewportSize({ ...VIEWPORT, width });
        for (const each of [selector, ".header", "text=Log out"]) await assertLegible(page, each);
      }
    };
    cluster.pauseNodes("relay:1");
    await checkWidths(`.health:has-text("cameras dark")`);
    cluster.pauseNodes("gateway:0", "gateway:1");
    await checkWidths(`.outage:has-text("Nothing here is live")`);
  });
});
