import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";
import { computeCourse, getPosition } from "../../src/map/geometry";
import { waitUntil } from "../support/cluster";
import { Fixture } from "../support/fixture";
import { assertLegible } from "../support/layout";

/** The demo draws its smoke 19 km east and 15 km north of its origin. */
const FIRE = { lat: 44.1347, lng: -121.7626 };

describe("the demo's fire", () => {
  const fixture = new Fixture();
  const { cluster } = fixture;
  before(() => fixture.startDemo());
  after(() => fixture.stop());

  it("is confirmed, located, followed and opened from a crew's link while a gateway is killed", async (test) => {
    const page = await fixture.openConsole(test, "#/wall?cameras=1");
    await page.waitForSelector(`.alarm-bar:has-text("Simulated"):has-text("2 cameras")`);
    await page.click("text=Review");
    await page.waitForSelector("text=from crossing bearings");
    await page.click("text=Share…");
    await page.getByLabel("Who it is for").fill("Engine 12");
    await page.getByLabel("Show the notes too").check();
    await page.click("text=Make and copy a link");
    const crew = await fixture.openPage(test);
    await crew.goto((await page.getAttribute("dialog .record-row a", "href"))!);
    await crew.waitForSelector("text=SIMULATED. Unconfirmed");
    await page.getByLabel("Close").click();
    await page.click("text=Confirm fire");
    await page.waitForSelector("text=Confirmed for everyone");

    process.kill(cluster.findProcessId("gateway:0"), "SIGKILL");
    await page.getByLabel("Note").fill("Approach from the south");
    await page.keyboard.press("Enter");
    await page.waitForSelector(`.incident-log p:text("Approach from the south")`);
    await page.waitForSelector(".picture-grid [data-camera='5'][data-state=live]");
    await page.waitForSelector("text=Their footage is held");
    await crew.waitForSelector("text=Approach from the south");
    await crew.waitForSelector("text=/Still from/");

    for (const gatewayIndex of [1, 0]) {
      const [incident] = await waitUntil(`gateway ${gatewayIndex} has the incident`, async () => {
        const { incidents } = await cluster.callApi("incidents", {}, gatewayIndex).catch(() => ({}));
        return incidents?.[0]?.latest_note && incidents;
      });
      assert.equal(incident.state, "confirmed");
      assert.ok(
        computeCourse(getPosition(incident.position), FIRE).distanceKm < 0.2,
        JSON.stringify(incident.position),
      );
      const { changes } = await cluster.callApi(`incidents/${incident.id}`, {}, gatewayIndex);
      assert.equal(changes.length, 2);
    }
  });

  it("leaves the other cameras to patrol, with a picture and a time-lapse of each stop, on a phone", async (test) => {
    const page = await fixture.openConsole(test, "#/camera/1", (blank) =>
      blank.setViewportSize({ width: 360, height: 740 }),
    );
    await page.click("text=Tour all around");
    await page.waitForSelector("text=The patrol has 6 stops");
    await page.click("text=Undo");
    await page.waitForSelector("text=Tour all around");
    const stops = [120, 150].map((bearing_deg) => ({ bearing_deg, tilt_deg: 0, field_of_view_deg: 70 }));
    await cluster.callApi("cameras/1/patrol", { method: "PUT", body: JSON.stringify({ stops, dwell_s: 6 }) });
    await page.waitForSelector("text=On patrol");
    for (const bearing of [120, 150])
      await assertLegible(page, `[aria-label="Time-lapse of ${bearing}°"] [data-clip-time]`, 150);
    await page.getByLabel("Time-lapse of 150°").click();
    const frameTimes = new Set<string | null>();
    await waitUntil(
      "the time-lapse has two frames",
      async () => frameTimes.add(await page.getAttribute("dialog [data-clip-time]", "data-clip-time")).size >= 2,
    );
    await assertLegible(page, "dialog");
    await page.click("text=Remove this stop");
    await waitUntil("one stop is left", async () => (await cluster.callApi("cameras/1/patrol")).stops.length === 1);
  });
});
