// What a dispatcher and an operator do, through the mouse and the keyboard.
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { after, before, beforeEach, describe, it } from "node:test";
import type { Page, Route } from "playwright-core";
import { waitUntil } from "../support/cluster";
import { Fixture, PixelLog, waitForTiles } from "../support/fixture";
import { readStreamMedia, StreamProxy } from "../support/stream_proxy";

const MARKUP_NAME = "<img src=x id=injected> & Peak";

async function saveGroup(page: Page, name: string) {
  await page.getByLabel("Group name").fill(name);
  await page.keyboard.press("Enter");
  await page.locator(".group .row[aria-pressed=true]", { hasText: name }).waitFor();
}

describe("workflows", () => {
  const fixture = new Fixture();
  const { cluster } = fixture;
  before(() => fixture.start());
  after(() => fixture.stop());

  beforeEach(async () => {
    const { version } = await cluster.callApi("groups");
    await cluster.callApi("groups", { method: "PUT", body: JSON.stringify({ version, groups: [] }) });
  });

  it("builds a wall by search, saves it as a group, and keeps names as text", async (test) => {
    const page = await fixture.openConsole(test, "#/wall?cameras=1");
    await waitForTiles(page, [1]);
    await page.keyboard.press("/");
    await page.keyboard.type("CANON\n");
    await waitForTiles(page, [1, 0]);
    await saveGroup(page, MARKUP_NAME);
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
    await page.getByLabel("Coordinates or site").fill(`45°00'18"N 119°58.8'W`);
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

  it("offers to undo every replacement of the wall, and keeps the last unsaved one", async (test) => {
    const page = await fixture.openConsole(test, "#/wall?cameras=2");
    await saveGroup(page, "South");
    await page.click(`.camera-list .row:has-text("Cañon")`);
    await page.keyboard.press("o");
    await page.keyboard.press("1");
    await waitForTiles(page, [2]);
    await page.click("text=Undo");
    await waitForTiles(page, [2, 0]);

    await page.keyboard.press("m");
    await page.keyboard.type("45.005, -119.98\n");
    await page.click("text=Watch on the wall");
    await page.waitForSelector("text=Undo");
    await page.click(`.group .row:has-text("South")`);
    await page.click("text=Last unsaved wall");
    await waitForTiles(page, [2, 0]);
  });

  it("keeps a new group when a deletion is undone, even one of the same name", async (test) => {
    const page = await fixture.openConsole(test, "#/wall?cameras=2");
    await saveGroup(page, "Ridge");
    await page.getByLabel("Delete the group Ridge").click();
    await page.waitForSelector("text=Deleted the group Ridge.");
    await page.click(`.camera-list .row:has-text("Cañon")`);
    await saveGroup(page, "Ridge");
    await page.click("text=Undo");
    await page.getByRole("button", { name: /^Ridge \(2\)/ }).click();
    await waitForTiles(page, [2]);
    await page.getByRole("button", { name: /^Ridge \d?$/ }).click();
    await waitForTiles(page, [2, 0]);
  });

  it("deletes only one group on a double click", async (test) => {
    const page = await fixture.openConsole(test, "#/wall?cameras=2");
    for (const name of ["First", "Second"]) await saveGroup(page, name);
    await page.getByLabel("Delete the group First").hover();
    for (const clickCount of [1, 2]) {
      await page.mouse.down({ clickCount });
      await page.mouse.up({ clickCount });
      await page.getByLabel("Delete the group First").waitFor({ state: "detached" });
    }
    await saveGroup(page, "Third");
    assert.deepEqual(await page.locator(".group .name").allTextContents(), ["Second", "Third"]);
  });

  it("saves a group at the next gateway if its own hangs", async (test) => {
    const page = await fixture.openConsole(test, "#/wall?cameras=2");
    await page.waitForSelector("[data-state=live]");
    await page.route(`${cluster.gateways[0]}/api/v1/groups`, (route) => {
      if (route.request().method() === "PUT") cluster.pauseNodes("gateway:0");
      else void route.continue();
    });
    await saveGroup(page, "Ridge");
  });

  it("questions a spot that is far from every site, and leaves the map where it is", async (test) => {
    const page = await fixture.openConsole(test, "#/overview");
    await page.keyboard.press("m");
    await page.keyboard.type("45.005, 119.98\n");
    await page.waitForSelector("text=km from the nearest site");
    assert.equal(await page.locator("text=this spot").count(), 0);
    await page.click(".map");
    await waitForTiles(page, [0]);
    await page.goBack();
    await page.click("text=Did you mean 45.0050, -119.9800?");
    await waitForTiles(page, [1, 0]);
  });

  it("takes a bearing in a picture that appears after the bearing mode has started", async (test) => {
    const proxy = new StreamProxy();
    const held: (() => void)[] = [];
    proxy.forward = (frame, send) => (readStreamMedia(frame) ? void held.push(send) : send());
    const page = await fixture.openConsole(test, "#/wall?cameras=0", proxy.install);
    await waitForTiles(page, [0]);
    await page.waitForSelector(`[data-camera="0"][data-state="stalled"]`);
    await page.keyboard.press("b");
    await page.waitForSelector(".bearing-bar");
    proxy.forward = (_, send) => send();
    for (const send of held) send();
    await page.click(`[data-camera="0"] .bearing-overlay > div`);
    await page.waitForSelector("text=Cañon Butte 270.0°");
  });

  it("locates a fire from a click on the wall and one in a magnified picture", async (test) => {
    const page = await fixture.openConsole(test, "#/wall?cameras=0,1");
    await page.keyboard.press("b");
    await page.click(`[data-camera="0"] .bearing-overlay > div`);
    await page.waitForSelector("text=Cañon Butte 270.0°");
    await page.goto(`${cluster.gateways[0]}/#/camera/1`);
    const { x, y, width, height } = (await page.locator(".zoom-area .bearing-overlay > div").boundingBox())!;
    await page.mouse.move(x + width / 4, y + height / 2);
    await page.mouse.wheel(0, -600);
    await page.waitForSelector("text=× zoom");
    await page.mouse.click(x + width / 4, y + height / 2);
    // A quarter of the width from the center of a 60° lens is atan(tan(30°) / 2) = 16.1°.
    await page.waitForSelector("text=/Peak (163\\.[89]|164\\.0)°/");
    await page.click(".bearing-bar a");
    await page.click("text=Copy link");
    await page.waitForSelector("text=Copied a link");
    const link = await page.evaluate(() => navigator.clipboard.readText());
    const linkedPage = await fixture.openConsole(test, new URL(link).hash);
    // 1.67 km south of camera 1, and 1.67 km x tan(16.1°) = 0.48 km east of it.
    await linkedPage.waitForSelector("text=/Position 45\\.005\\d, -119\\.97(39|40|38)/");
    await linkedPage.waitForSelector("text=/Within \\d+ m along .* with 95% confidence/");
  });

  it("says in the Locate bar why bearings give no position", async (test) => {
    const page = await fixture.openConsole(test, "#/map?bearings=0:90:1,1:0:1");
    await page.getByText("No position").waitFor();
    await page.keyboard.press("b");
    await page.waitForSelector(".bearing-bar .error");
  });

  it("keeps a spot's pictures when a bearing is taken in one", async (test) => {
    const page = await fixture.openConsole(test, "#/map?spot=45.005,-119.98");
    await waitForTiles(page, [1, 0]);
    await page.keyboard.press("b");
    for (const camera of [0, 1]) await page.click(`[data-camera="${camera}"] .bearing-overlay > div`);
    await page.waitForSelector(`.bearing-bar a:has-text("45.00")`);
  });

  it("finds cameras and relays by their IDs in the site list", async (test) => {
    // Only `provision` writes this table.
    for (const node of ["gateway:0", "gateway:1"]) {
      const path = cluster.getConfigPath(node);
      const otherTables = readFileSync(path, "utf8").replace("[site_ids]", "");
      writeFileSync(path, `${otherTables}\n[site_ids]\n"camera:2" = "C2"\n"relay:1" = "R1"\n`);
      process.kill(cluster.findProcessId(node), "SIGHUP");
    }
    await waitUntil("the IDs are loaded", async () => (await cluster.callApi("cameras")).cameras[2].site_id === "C2");
    const page = await fixture.openConsole(test, "#/wall?cameras=1");
    await page.keyboard.type("/c2\n");
    await waitForTiles(page, [1, 2]);
    await page.click("nav >> text=Map");
    await page.getByLabel("Coordinates or site").fill("R1");
    await page.keyboard.press("Enter");
    await page.waitForSelector(`.panel:has(h2:text-is("Far Relay")) dd:text-is("R1")`);
  });

  it("answers a search and lists dark cameras only once the lists have loaded", async (test) => {
    const page = await fixture.openConsole(test, "#/wall?cameras=1");
    const heldRoutes: Route[] = [];
    await page.route("**/api/v1/{cameras,sites}", (route) => void heldRoutes.push(route));
    const reloadWithoutLists = async (selector: string) => {
      await page.reload();
      await page.waitForSelector(selector);
    };
    // A request from before the reload is gone.
    const releaseLists = () => Promise.allSettled(heldRoutes.splice(0).map((route) => route.continue()));
    const waitWithLists = (description: string, selector: string) =>
      waitUntil(description, async () => (await releaseLists()) && page.isVisible(selector));

    await reloadWithoutLists("[data-tile]");
    await page.keyboard.type("/lone\n");
    assert.doesNotMatch((await page.textContent(".camera-list"))!, /No camera/);
    await waitWithLists("camera 2 is on the wall", `[data-tile="2"]`);

    await page.click("nav >> text=Map");
    await reloadWithoutLists(".map");
    await page.keyboard.type("/far relay\n");
    assert.doesNotMatch((await page.textContent("main"))!, /Dark cameras|no sites|No site/);
    await waitWithLists("the relay is selected", `.panel h2:text-is("Far Relay")`);
  });

  it("counts no camera as live while the list of cameras is outdated", async (test) => {
    const page = await fixture.openConsole(test, "#/map");
    await page.route("**/api/v1/cameras", (route) => route.abort());
    await page.waitForSelector(".header >> text=Camera states are outdated");
    assert.doesNotMatch((await page.textContent("body"))!, /cameras live|Dark cameras/);
    await page.unrouteAll();
    await page.waitForSelector("text=3 cameras live");
  });

  it("shows a node's version, and lists one that is hot and low on battery", async (test) => {
    // The test's host has no such sensors.
    const addReadings = (page: Page) =>
      page.route("**/api/v1/nodes", async (route) => {
        const json = await (await route.fetch()).json();
        const relay = json.nodes.find(({ node }: { node: string }) => node === "relay:1");
        Object.assign(relay, { battery_percent: 12, temperature_c: 85 });
        await route.fulfill({ json });
      });
    const page = await fixture.openConsole(test, "#/map", addReadings);
    await page.click(`.panel .row:has-text("Far Relay"):has-text("battery 12%, 85 °C")`);
    await page.locator(".facts", { hasText: /Version\d+\.\d+\.\d+Battery12%Temperature85 °C/ }).waitFor();
    await page.unrouteAll({ behavior: "ignoreErrors" });
  });

  it("searches on / even if the sidebar is hidden", async (test) => {
    const page = await fixture.openConsole(test, "#/wall?cameras=1");
    await page.keyboard.press("s");
    await page.waitForSelector(".sidebar", { state: "hidden" });
    await page.keyboard.type("/mesa\n");
    await waitForTiles(page, [1, 2]);
  });
});
