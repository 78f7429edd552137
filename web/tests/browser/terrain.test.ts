import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";
import type { Page } from "playwright-core";
import { computeCourse, RADIANS_PER_DEGREE } from "../../src/map/geometry";
import { waitUntil } from "../support/cluster";
import { Fixture, waitForTiles } from "../support/fixture";
import { installTerrain } from "../support/terrain";

const FIRE = { lat: 45, lng: -119.975 };
const SPOT_HASH = `#/map?spot=${FIRE.lat},${FIRE.lng}`;
/** Cameras 0 and 1, which both face the fire. */
const HILLS = [
  { lat: 45.005, lng: -119.9 },
  { lat: 45.02, lng: -119.98 },
];

/** A plain with a cone of 300 m under each of HILLS, and a ridge that hides the fire from camera 0. */
function getElevationM(lat: number, lng: number) {
  const conesM = HILLS.map((hill) => 300 - 55_500 * Math.hypot(lat - hill.lat, 0.707 * (lng - hill.lng)));
  return 200 + Math.max(0, ...conesM, Math.abs(lng + 119.965) < 0.0005 ? 140 : 0);
}

const readSightings = (page: Page) => page.locator(".sightings > div > .muted").allInnerTexts();

for (const [device, options] of Object.entries({
  desktop: { viewport: { width: 1200, height: 700 } },
  phone: { viewport: { width: 390, height: 760 }, hasTouch: true, isMobile: true },
})) {
  describe(`terrain on a ${device}`, () => {
    const fixture = new Fixture(options);
    const { cluster } = fixture;
    before(async () => {
      // A fixed camera's picture is recorded video, and a steerable one's is drawn.
      await (device === "desktop" ? fixture.start() : fixture.startWithSources(`source = "panorama"`));
      installTerrain(cluster, getElevationM);
    });
    after(() => fixture.stop());

    it("shades the map", async (test) => {
      const page = await fixture.openConsole(test, "#/map");
      await waitUntil("a tile has light and dark slopes", () =>
        page.$$eval("canvas.leaflet-tile-loaded", (tiles) =>
          (tiles as HTMLCanvasElement[]).some((tile) => {
            const values = tile
              .getContext("2d")!
              .getImageData(0, 0, 256, 256)
              .data.filter((_, index) => index % 4 === 0);
            return values.includes(120) && values.some((value) => value > 180);
          }),
        ),
      );
    });

    it("lists only the cameras that see a spot or its smoke", async (test) => {
      const page = await fixture.openConsole(test, SPOT_HASH);
      if (device === "phone") {
        const rows = page.locator(".aim-rows .row");
        await rows.first().waitFor();
        // A list that scrolls by itself would take the page's swipes.
        assert.equal(await page.$eval(".aim-rows", (list) => getComputedStyle(list).overflowY), "visible");
        assert.doesNotMatch((await rows.allInnerTexts()).join(), /Butte/);
        await page.getByLabel("Smoke height").selectOption("200");
        for (const name of ["Butte", "Peak"]) await rows.filter({ hasText: name }).click();
        await page.getByText("2 cameras see this spot").waitFor();
        const { pose } = (await cluster.callApi("cameras/1")).steering;
        assert.ok(pose.tilt_deg < -3, `the camera looks at ${pose.tilt_deg}°`);
        await page.getByLabel("Smoke height").selectOption("50");
      }
      await page.getByText("1 camera sees this spot").waitFor();
      await page.getByText("Terrain hides it from 1 more.").waitFor();
      await page.getByLabel("Smoke height").selectOption("200");
      await page.getByText("2 cameras see this spot").waitFor();
      assert.match((await readSightings(page)).join(), /^2.3 km.*sees the ground,5.9 km.*smoke above 11\d m$/);
      assert.equal(await page.evaluate("document.documentElement.scrollWidth"), options.viewport.width);
      await page.getByLabel("Smoke height").selectOption("0");
      await page.getByRole("button", { name: "Watch on the wall" }).click();
      await waitForTiles(page, [1]);
    });

    it("locates a known point from one camera, and shares it in a link", async (test) => {
      const aim = { action: "aim", bearing_deg: 180, tilt_deg: -3, field_of_view_deg: 60 };
      const tiltDeg = device === "phone" ? aim.tilt_deg : 0;
      if (device === "phone")
        await cluster.callApi("cameras/1/steering", { method: "POST", body: JSON.stringify(aim) });
      const page = await fixture.openConsole(test, "#/camera/1");
      await page.waitForSelector(".camera-view [data-state=live]");
      await page.getByRole("button", { name: "Locate" }).click();

      // Projects the fire, 310 m below the camera, into its picture.
      const { distanceKm, bearingDeg } = computeCourse(HILLS[1]!, FIRE);
      const [pan, tilt] = [(bearingDeg - 180) * RADIANS_PER_DEGREE, tiltDeg * RADIANS_PER_DEGREE];
      const [right, ahead, up] = [distanceKm * Math.sin(pan), distanceKm * Math.cos(pan), -0.31];
      const widthKm = 2 * Math.tan(30 * RADIANS_PER_DEGREE) * (ahead * Math.cos(tilt) + up * Math.sin(tilt));
      const overlay = page.locator(".bearing-overlay > div");
      const link = page.locator(".bearing-bar a");
      await waitUntil("the click gives the fire's position", async () => {
        const { width, height } = (await overlay.boundingBox())!;
        const y = height / 2 - (width * (up * Math.cos(tilt) - ahead * Math.sin(tilt))) / widthKm;
        await overlay.click({ position: { x: width * (0.5 + right / widthKm), y } });
        const [, lat, lng] = /(\S+), (\S+) ±/.exec((await link.allInnerTexts()).join())?.map(Number) ?? [];
        return lat !== undefined && computeCourse(FIRE, { lat, lng: lng! }).distanceKm < 0.08;
      });
      await link.click();
      await page.reload();
      await page.getByText(/^Position 4[45]\./).waitFor();
      const [, minKm, maxKm] = /between (\S+) and (\S+) km from the camera/
        .exec(await page.innerText(".panel"))!
        .map(Number);
      assert.ok(minKm! > 1.5 && minKm! < distanceKm && distanceKm < maxKm! && maxKm! < 4, `${minKm} to ${maxKm} km`);
    });

    it("says why the sky and a spot beyond the terrain have no answer", async (test) => {
      const page = await fixture.openConsole(test, "#/map?bearings=1:180:1:10:1");
      await page.getByText("This direction meets no ground on the terrain.").waitFor();
      await page.goto(`${cluster.gateways[0]}/#/map?spot=45.6,-120`);
      await page.getByText("The terrain has no elevation for this spot.").waitFor();
    });
  });
}
