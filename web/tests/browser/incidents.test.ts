import assert from "node:assert/strict";
import { after, afterEach, before, describe, it } from "node:test";
import type { Page } from "playwright-core";
import { waitUntil } from "../support/cluster";
import { Fixture, PASSWORD } from "../support/fixture";
import { endIncidents, postDetection, postJson } from "../support/incidents";
import { assertLegible } from "../support/layout";

const MARKUP = "<img src=x id=injected>";
const PHONE = { width: 360, height: 740 };

const countTones = (page: Page) =>
  page.addInitScript(
    `window.toneCount = 0;
     const start = OscillatorNode.prototype.start;
     OscillatorNode.prototype.start = function (time) { ++toneCount; start.call(this, time); };`,
  );
const clickButton = (page: Page, name: string) => page.getByRole("button", { name, exact: true }).click();
const assertNoMarkup = async (page: Page) => assert.equal(await page.locator("#injected").count(), 0);

describe("incidents", () => {
  const fixture = new Fixture();
  const { cluster } = fixture;
  before(async () => {
    await fixture.start();
    await fixture.waitForFootage(1, 2000);
  });
  afterEach(() => endIncidents(cluster));
  after(() => fixture.stop());

  it("sounds in every console with a clip, and one dispatcher masks it for all", async (test) => {
    const [first, second] = [
      await fixture.openConsole(test, "#/wall", countTones),
      await fixture.openConsole(test, "#/map", countTones),
    ];
    for (const page of [first, second]) await page.keyboard.press("Shift");
    await postDetection(cluster, 1, 0.2, { label: MARKUP });
    for (const page of [first, second]) {
      await page.click(`.alarm-bar[data-sounding=true] :text("${MARKUP} 80%")`);
      await waitUntil("it has sounded", () => page.evaluate("toneCount > 0 && document.title.startsWith('(1) Smoke')"));
      await assertNoMarkup(page);
    }
    for (const page of [first, second]) await clickButton(page, "Silence");
    await second.waitForSelector(".alarm-bar[data-sounding=false]");

    await fixture.waitForFootage(1, 14_000);
    await postDetection(cluster, 1, 0.8);
    await second.waitForSelector(`.alarm-bar[data-sounding=true] :text("1 more")`);
    await first.waitForSelector(`.alarm-bar :text("1 more")`);
    await clickButton(first, "Review");
    const frameTimes: (string | null)[] = [];
    await waitUntil("the clip has returned to an earlier frame", async () => {
      const time = await first.getAttribute(".picture-grid [data-clip-time]", "data-clip-time");
      if (time !== frameTimes.at(-1)) frameTimes.push(time);
      return frameTimes.length > new Set(frameTimes).size;
    });
    await clickButton(first, "Mask…");
    await first.getByLabel("What it is").fill(`Steam ${MARKUP}`);
    await clickButton(first, "Dismiss and mask");
    await first.waitForSelector("text=Dismissed and masked for everyone");
    await second.waitForSelector(".alarm-bar[data-sounding=false]");
    assert.equal((await postDetection(cluster, 1, 0.8)).outcome, "masked");

    await first.click("text=Next alarm");
    await clickButton(first, "Dismiss");
    await second.waitForSelector(".alarm-bar", { state: "detached" });
    await first.click("text=Detectors, masks and links");
    await first
      .locator(".record-row", { hasText: `Steam ${MARKUP}` })
      .getByText("Remove")
      .click();
    await waitUntil("the mask is removed", async () => (await cluster.callApi("masks")).masks.length === 0);
    await assertNoMarkup(first);
  });

  it("reports a fire on the map, and places an alarm by hand", async (test) => {
    const page = await fixture.openConsole(test, "#/map?spot=45.005,-119.98");
    await clickButton(page, "Report a fire here");
    await page.waitForSelector(`.incident-panel :text("45.0050, -119.9800")`);
    await page.waitForSelector(".picture-grid [data-camera='1'][data-state=live]");
    await clickButton(page, "Rename…");
    await page.getByLabel("Name", { exact: true }).fill(MARKUP);
    await page.keyboard.press("Enter");
    await page.waitForSelector("text=Their footage is held");
    await clickButton(page, "On the map");
    await page.click(`.incident-marker :text("${MARKUP}")`);
    await page.waitForURL(/incidents\/\w+/);
    await assertNoMarkup(page);

    const { incident } = await postDetection(cluster, 2, 0.5);
    await clickButton(page, "Review");
    await page.waitForSelector("text=Only a direction so far");
    await clickButton(page, "On the map");
    await page.getByLabel("Coordinates or site").fill("44.95, -119.98");
    await page.keyboard.press("Enter");
    await clickButton(page, "Place it here");
    await page.waitForSelector("text=set by a dispatcher");
    assert.equal((await cluster.callApi(`incidents/${incident}`)).position.latitude_deg, 44.95);
  });

  it("keeps a note's draft across an alarm, and gives a viewer no decision", async (test) => {
    const { id } = await postJson(cluster, "incidents", { name: "Butte", cameras: [0] });
    const page = await fixture.openConsole(test, `#/incidents/${id}`);
    await page.getByLabel("Note").fill("Wind is turning");
    const { incident } = await postDetection(cluster, 2, 0.1);
    await clickButton(page, "Review");
    await page.click(`.incident-row:has-text("Butte")`);
    await clickButton(page, "Add");
    await page.waitForSelector(`.incident-log p:text("Wind is turning")`);

    await fixture.addUser("guest", "viewer");
    const viewer = await fixture.openPage(test);
    await viewer.goto(`${cluster.gateways[0]}/#/incidents/${incident}`);
    await viewer.getByLabel("Name").fill("guest");
    await viewer.getByLabel("Password").fill(PASSWORD);
    await viewer.keyboard.press("Enter");
    await viewer.waitForSelector("text=An operator must confirm or dismiss it");
    assert.equal(await viewer.locator(".decisions, :text('Share…')").count(), 0);
  });

  it("dismisses a flood at once, except what was confirmed meanwhile", async (test) => {
    const page = await fixture.openConsole(test, "#/incidents");
    const ids: string[] = [];
    for (let index = 0; index < 12; ++index)
      ids.push((await postDetection(cluster, index % 3, 0.1 + 0.07 * index, { pose: null })).incident);
    page.on("dialog", async (dialog) => {
      await postJson(cluster, `incidents/${ids[0]}/changes`, { state: "confirmed" });
      await dialog.accept();
    });
    await clickButton(page, "Dismiss all 12…");
    await page.waitForSelector("text=Dismissed 11 of 12 alarms");
    await page.waitForSelector("text=Active (1)");
  });

  it("says when a detector has stopped, and when alarms do not arrive", async (test) => {
    const page = await fixture.openConsole(test, "#/incidents");
    await cluster.callApi("detectors/north", { method: "PUT", body: JSON.stringify({ timeout_s: 1 }) });
    await page.route(/\/incidents\?/, (route) => route.abort());
    await page.waitForSelector(`.health :text("Smoke detector stopped")`);
    await page.waitForSelector(`.health :text("Alarms are outdated")`);
    await page.unrouteAll();
    await clickButton(page, "Retire");
    await page.waitForSelector(".health [data-level=poor]", { state: "detached" });
  });

  it("is handled and shared on a phone, and the link ends when it is revoked", async (test) => {
    const page = await fixture.openConsole(test, "#/wall", (blank) => blank.setViewportSize(PHONE));
    page.on("dialog", (dialog) => dialog.accept());
    const { incident } = await postDetection(cluster, 1, 0.5, { label: "x".repeat(64) });
    for (const selector of [".alarm-bar", ".alarm-bar .review", ".header"]) await assertLegible(page, selector);
    await clickButton(page, "Review");
    await assertLegible(page, ".picture-grid [data-clip-time]", PHONE.width);
    const { y, height } = (await page.locator(".confirm").boundingBox())!;
    assert.ok(y + height <= PHONE.height, `Confirm ends at ${y + height} px`);
    await clickButton(page, "Confirm fire");
    const position = { latitude_deg: 45.01, longitude_deg: -119.98 };
    await postJson(cluster, `incidents/${incident}/changes`, { name: MARKUP.repeat(8), note: MARKUP, position });
    await page.waitForSelector(".incident-log p");
    await assertLegible(page, ".incident-panel");
    await clickButton(page, "Share…");
    await page.getByLabel("Who it is for").fill(MARKUP);
    await page.getByLabel("Show the notes too").check();
    await clickButton(page, "Make and copy a link");
    await assertLegible(page, "dialog:has(.record-row)");

    const crew = await fixture.openPage(test, (blank) => blank.setViewportSize(PHONE));
    await crew.goto((await page.getAttribute("dialog .record-row a", "href"))!);
    for (const selector of [
      "text=/Still from/",
      "text=N 45° 0.60′, W 119° 58.80′",
      `#notes :text("${MARKUP}")`,
      "body",
    ])
      await assertLegible(crew, selector);
    await fixture.waitForFootage(1, 36_000);
    await crew.reload();
    await clickButton(crew, "Play the last 6 minutes");
    await crew.waitForSelector("text=/Time-lapse from/");
    for (const each of [page, crew]) await assertNoMarkup(each);
    await clickButton(page, "Revoke");
    await crew.waitForSelector("text=This link has ended");
    assert.equal(await crew.locator("canvas").count(), 0);
  });

  it("shares one camera, moves to another gateway, and marks its picture once that is old", async (test) => {
    const page = await fixture.openConsole(test, "#/camera/0");
    await clickButton(page, "Share without a login…");
    await page.getByLabel("Who it is for").fill("The public");
    await page.keyboard.press("Enter");
    const visitor = await fixture.openPage(test, (blank) => blank.clock.install());
    await visitor.goto((await page.getAttribute("dialog .record-row a", "href"))!);
    await visitor.waitForSelector("text=/Cañon Butte: Still from/");
    const { gateways } = cluster;
    await visitor.route(`${gateways[0]}/**`, (route) => route.abort());
    const picture = visitor.waitForResponse(
      (reply) => reply.url().startsWith(gateways[1]!) && reply.url().includes("picture") && reply.ok(),
    );
    await Promise.all([picture, visitor.clock.fastForward(20_000)]);
    await visitor.route(/\/shared\//, (route) => route.abort());
    await visitor.clock.fastForward(120_000);
    await visitor.waitForSelector("text=/No connection since/");
    await visitor.waitForSelector("[data-stale=true] :text('Old picture')");
  });
});
