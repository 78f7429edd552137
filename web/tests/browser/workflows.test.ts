// What a dispatcher and an operator do, through the mouse and the keyboard.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { appendFileSync } from "node:fs";
import { after, before, describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { PROGRAM, waitUntil } from "../support/cluster";
import { Fixture, PixelLog } from "../support/fixture";
import { FRAME_RATE, LOOP_MS, readFileCells, readFrameIndex } from "../support/pattern";

const MARKUP_NAME = "<img src=x id=injected> & Peak";
const LOOP_FRAME_COUNT = (LOOP_MS * FRAME_RATE) / 1000;

async function waitForTiles(page: Page, expected: number[]) {
  const readCameras = () => page.$$eval("[data-tile]", (tiles) => tiles.map((tile) => tile.dataset.tile).join());
  await waitUntil(`the tiles are [${expected}]`, async () => (await readCameras()) === expected.join());
}

describe("workflows", () => {
  const fixture = new Fixture();
  const { cluster } = fixture;
  before(() => fixture.start());
  after(() => fixture.stop());

  /** Returns the start of the first `durationMs` of footage without a gap, on a whole second. */
  function waitForFootage(camera: number, durationMs: number) {
    return waitUntil(`camera ${camera} has ${durationMs} ms of footage`, async () => {
      const query = `begin=${new Date(Date.now() - 3600_000).toISOString()}&end=${new Date().toISOString()}`;
      const { spans } = await cluster.callApi(`cameras/${camera}/timeline?${query}`);
      const span = spans?.find(
        ({ begin, end }: Record<string, string>) => Date.parse(end!) - Date.parse(begin!) > durationMs + 3000,
      );
      return span && Math.ceil(Date.parse(span.begin) / 1000 + 2) * 1000;
    });
  }

  it("logs a viewer in at the linked camera, without pinning, and out again", async (test) => {
    const hashLine = execFileSync(PROGRAM, ["hash-password"], { input: "correct horse battery\n", encoding: "utf8" });
    for (const index of cluster.gateways.keys()) {
      const configPath = cluster.getConfigPath(`gateway:${index}`).replace("node.toml", "keys.toml");
      appendFileSync(configPath, `\n[[user]]\nname = "night"\nrole = "viewer"\n${hashLine}`);
      process.kill(cluster.findProcessId(`gateway:${index}`), "SIGHUP");
    }
    const page = await fixture.openPage(test);
    await page.goto(`${cluster.gateways[0]}/#/camera/2`);
    await page.getByLabel("Name").fill("night");
    await page.getByLabel("Password").fill("wrong");
    await page.keyboard.press("Enter");
    await page.waitForSelector("text=The name or the password is wrong.");
    await page.getByLabel("Password").fill("correct horse battery");
    await page.keyboard.press("Enter");
    await page.waitForSelector(`[data-camera="2"][data-state=live]`);

    await page.reload();
    await page.getByRole("button", { name: "Add to wall" }).waitFor();
    assert.equal(await page.getByRole("button", { name: "Pin" }).count(), 0);
    await page.click("text=Log out");
    await page.getByLabel("Password").waitFor();
    await page.reload();
    await page.getByLabel("Password").waitFor();
  });

  it("removes the token from the address, and refuses a wrong one", async (test) => {
    const page = await fixture.openPage(test);
    await page.goto(`${cluster.gateways[0]}/#token=wrong`);
    await page.waitForSelector("text=The token is invalid or expired.");
    await page.goto(`${cluster.gateways[0]}/#token=${cluster.token}`);
    await page.waitForSelector("[data-camera]");
    assert.doesNotMatch(page.url(), /token/);
  });

  it("builds a wall by search, saves it as a group, and keeps names as text", async (test) => {
    const page = await fixture.openConsole(test, "#/wall?cameras=1");
    await waitForTiles(page, [1]);
    await page.keyboard.press("/");
    await page.keyboard.type("CANON\n");
    await waitForTiles(page, [1, 0]);
    await page.getByLabel("Group name").fill(MARKUP_NAME);
    await page.keyboard.press("Enter");
    await page.click("text=Clear");
    await waitForTiles(page, []);

    await page.reload();
    await page.locator(".group", { hasText: MARKUP_NAME }).waitFor();
    await page.keyboard.press("1");
    await waitForTiles(page, [1, 0]);
    await page.locator(".caption", { hasText: MARKUP_NAME }).waitFor();
    assert.equal(await page.locator("#injected").count(), 0);

    await page.keyboard.press("ArrowRight");
    await page.keyboard.press("Shift+ArrowRight");
    await page.keyboard.press("Shift+ArrowDown");
    await waitForTiles(page, [0, 1]);
    const log = new PixelLog(page, 0);
    await log.waitForPictures("live");
    await page.keyboard.press("Enter");
    await page.locator("h2", { hasText: MARKUP_NAME }).waitFor();
  });

  it("shows stills in the overview without giving cameras priority, and marks a dark one", async (test) => {
    const page = await fixture.openConsole(test, "#/overview");
    const log = new PixelLog(page, 0);
    await log.waitForPictures("still", 2);
    await waitUntil("camera 0 is not watched", async () => !(await cluster.callApi("cameras/0")).watched);
    cluster.pauseNodes("relay:1");
    await log.waitForPictures("stalled", 1, "No route");
    await page.click("text=Dark only");
    await waitForTiles(page, [0]);
    await page.click("text=Dark only");
    cluster.resumeNodes();
    await log.waitForPictures("still", 2);
    log.assertPicturesCorrect();
  });

  it("lists the cameras that face a spot", async (test) => {
    const page = await fixture.openConsole(test, "#/map");
    await page.getByLabel("Coordinates or camera").fill(`45°00'18"N 119°58.8'W`);
    await page.keyboard.press("Enter");
    await waitForTiles(page, [1, 0]);
    await page.waitForSelector("text=1.7 km, bearing 180°");
    // The center of the map is between the relays, where only camera 0 looks.
    await page.click(".map");
    await waitForTiles(page, [0]);
    await page.click("text=Watch on the wall");
    await page.waitForSelector(`.wall [data-camera="0"][data-state=live]`);
  });

  it("does not list a removed camera as facing a spot", async (test) => {
    const removeCamera = async (page: Page) => {
      const { cameras } = await cluster.callApi("cameras");
      const json = { cameras: cameras.filter(({ id }: { id: number }) => id !== 1) };
      await page.route("**/api/v1/cameras", (route) => route.fulfill({ json }));
    };
    await waitForTiles(await fixture.openConsole(test, "#/map?spot=45.005,-119.98", removeCamera), [0]);
  });

  it("draws the operator's map tiles", async (test) => {
    const serveTiles = async (page: Page) => {
      const json = { format: "svg", minzoom: "8", maxzoom: "10", attribution: MARKUP_NAME };
      const body = `<svg xmlns="http://www.w3.org/2000/svg" width="256" height="256"/>`;
      await page.route("**/tiles/metadata.json", (route) => route.fulfill({ json }));
      await page.route("**/tiles/10/*/*.svg", (route) => route.fulfill({ body, contentType: "image/svg+xml" }));
    };
    const page = await fixture.openConsole(test, "#/map", serveTiles);
    await page.waitForSelector(".leaflet-tile-loaded");
    assert.equal(await page.textContent(".attribution"), MARKUP_NAME);
  });

  it("explains a dark camera and locates the failure on its route", async (test) => {
    const page = await fixture.openConsole(test, "#/map");
    await waitUntil("camera 0 has a route", async () => (await cluster.callApi("cameras/0")).route.length === 2);
    cluster.pauseNodes("relay:1");
    await page.click(`.panel .row:has-text("Cañon Butte"):has-text("No route")`);
    await page.waitForSelector("text=The route fails between Far Relay and Near Relay.");
  });

  it("does not blame the route for a camera that the gateway has no key for", async (test) => {
    const page = await fixture.openConsole(test, "#/wall?cameras=99");
    await page.waitForSelector(`[data-camera="99"] .notice:has-text("Not in service")`);
  });

  it("lets an operator pin a camera", async (test) => {
    const page = await fixture.openConsole(test, "#/camera/1");
    await page.getByRole("button", { name: "Pin" }).click();
    await page.waitForSelector(".caption >> text=Pinned");
    assert.equal((await cluster.callApi("cameras/1")).pinned, true);
    await page.keyboard.press("p");
    await waitUntil("camera 1 is not pinned", async () => !(await cluster.callApi("cameras/1")).pinned);
  });

  it("links to the paused picture, plays on from it, and shows a time-lapse", async (test) => {
    const beginUtcMs = await waitForFootage(2, 10_000);
    const page = await fixture.openConsole(test, `#/camera/2?at=${new Date(beginUtcMs).toISOString()}`);
    const log = new PixelLog(page, 2);
    await log.waitForPictures("playing", 1);
    assert.match((await page.textContent(".recorded-time"))!, /^Recorded 20\d\d-.* -0[78]:00$/);
    await page.keyboard.press(" ");
    await log.waitForPictures("playing", 20);
    await page.keyboard.press(" ");
    await page.keyboard.press("c");
    await page.waitForSelector("text=Copied a link to this moment.");
    const link = await page.evaluate(() => navigator.clipboard.readText());
    const linkedLog = new PixelLog(await fixture.openConsole(test, new URL(link).hash), 2);
    await waitUntil("the link shows the paused picture", async () => {
      await Promise.all([log.collectSamples(), linkedLog.collectSamples()]);
      return linkedLog.samples.at(-1)?.frameIndex === log.samples.at(-1)!.frameIndex;
    });

    const pausedIndex = log.samples.at(-1)!.frameIndex;
    const firstSampleIndex = log.samples.length;
    await page.getByRole("button", { name: "20×" }).click();
    await page.waitForSelector("[data-state=live]");
    await log.collectSamples();
    const timeLapse = log.samples
      .slice(firstSampleIndex)
      .filter(({ state, frameIndex }) => state === "playing" && frameIndex !== pausedIndex);
    assert.deepEqual([...new Set(timeLapse.map(({ frameIndex }) => frameIndex! % 60))], [0], "only keyframes");
    log.assertPicturesCorrect();
    linkedLog.assertPicturesCorrect();
  });

  it("draws a gap on the timeline and announces it in playback", async (test) => {
    const page = await fixture.openConsole(test, "#/camera/0");
    const log = new PixelLog(page, 0);
    await log.waitForPictures("live");
    cluster.pauseNodes("relay:1");
    const gapUtcMs = Date.now() + 2000;
    await sleep(4000);
    await waitUntil("the timeline's gap is 3 s long", async () => {
      const { x, y, width } = (await page.locator(".track").boundingBox())!;
      await page.mouse.move(x + width * (1 - (Date.now() - gapUtcMs) / 300_000), y + 10);
      return /gap of ([3-9]\.|\d\d)/.test((await page.textContent(".track .hover"))!);
    });
    await page.goto(`${cluster.gateways[0]}/#/camera/0?at=${new Date(gapUtcMs).toISOString()}`);
    await page.waitForSelector(`.recorded .notice:has-text("No footage")`);
  });

  it("exports a range as MP4", async (test) => {
    const beginUtcMs = await waitForFootage(1, 5000);
    const page = await fixture.openConsole(test, "#/camera/1");
    await page.click("text=Export…");
    await page.getByLabel("Start").fill("2020-01-01 00:00");
    await page.getByLabel("End").fill("2020-01-01 00:01");
    await page.click("text=Download MP4");
    await page.waitForSelector("dialog .error");

    await page.getByLabel("Start").fill(new Date(beginUtcMs).toISOString());
    await page.getByLabel("End").fill(new Date(beginUtcMs + 5000).toISOString());
    await page.waitForSelector("text=5.0 s of footage.");
    const [download] = await Promise.all([page.waitForEvent("download"), page.click("text=Download MP4")]);
    const frameIndices = readFileCells(await download.path()).map(readFrameIndex);
    assert.ok(
      frameIndices.length >= 5 * FRAME_RATE && frameIndices.length < 8 * FRAME_RATE,
      `${frameIndices.length} frames`,
    );
    assert.deepEqual(
      frameIndices,
      frameIndices.map((_, index) => (frameIndices[0]! + index) % LOOP_FRAME_COUNT),
    );
  });
});
