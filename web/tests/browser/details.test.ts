// Confirmations, marks and layout that a dispatcher relies on.
import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";
import type { Page, Route } from "playwright-core";
import { waitUntil } from "../support/cluster";
import { Fixture } from "../support/fixture";

describe("details", () => {
  const fixture = new Fixture({ viewport: { width: 1280, height: 720 } });
  const { cluster } = fixture;
  before(() => fixture.startWithSources(`source = "panorama"`));
  after(() => fixture.stop());

  /** Changes each item of the list `name` in the gateway's replies. */
  const changeList = (name: string, changes: object) => (page: Page) =>
    page.route(`**/api/v1/${name}`, async (route) => {
      const items = (await cluster.callApi(name))[name].map((item: object) => ({ ...item, ...changes }));
      await route.fulfill({ json: { [name]: items } });
    });

  it("marks a picture whose age is unverified", async (test) => {
    const page = await fixture.openConsole(test, "#/camera/0", changeList("cameras", { age_unverified: true }));
    await page.locator("[data-state=live] >> text=age unverified").waitFor();
    await changeList("cameras", { age_unverified: false })(page);
    await page.getByText("age unverified").waitFor({ state: "detached" });
  });

  it("reads a node's log from the map, and says why its camera does not reboot", async (test) => {
    const page = await fixture.openConsole(test, "#/map?node=camera:0");
    page.on("dialog", (dialog) => void dialog.accept());
    await page.getByRole("button", { name: "Reboot camera" }).click();
    await page.getByText("The node has no IP camera").waitFor();
    await page.getByRole("button", { name: "Read log" }).click();
    await page.getByRole("dialog").getByText("Running for").waitFor();
  });

  it("draws footage with many gaps as neither saved nor unavailable, beside a whole hint", async (test) => {
    const partial = [{ begin: new Date(Date.now() - 200_000), end: new Date(Date.now() - 100_000) }];
    const json = { spans: [], partial, unavailable: partial, complete: true };
    const page = await fixture.openConsole(test, "#/camera/0", (blank) =>
      blank.route("**/timeline?*", (route) => route.fulfill({ json })),
    );
    await page.getByText("Many gaps").waitFor();
    const paths = await Promise.all(["partial", "unavailable"].map((name) => page.getAttribute(`path.${name}`, "d")));
    assert.deepEqual(paths.map(Boolean), [true, false]);
    assert.ok(await page.getByText("Drag to select").evaluate((hint) => hint.scrollWidth <= hint.clientWidth));
  });

  it("draws the reserve mode's time as no gap", async (test) => {
    const reserve = [{ begin: new Date(Date.now() - 86_400_000), end: new Date(Date.now() + 86_400_000) }];
    const json = { spans: [], unavailable: [], reserve, complete: true };
    const page = await fixture.openConsole(test, "#/camera/0", (blank) =>
      blank.route("**/timeline?*", (route) => route.fulfill({ json })),
    );
    await page.locator(".swatch.reserve").waitFor();
    const paths = await Promise.all(["reserve", "gaps"].map((name) => page.getAttribute(`path.${name}`, "d")));
    assert.deepEqual(paths.map(Boolean), [true, false]);
  });

  it("keeps the next group's name during a slow save, and confirms the save", async (test) => {
    const page = await fixture.openConsole(test, "#/wall?cameras=0");
    const saving = new Promise<Route>((resolve) => {
      void page.route("**/api/v1/groups", (route) =>
        route.request().method() === "PUT" ? resolve(route) : route.continue(),
      );
    });
    await page.getByLabel("Group name").fill("East");
    await page.keyboard.press("Enter");
    const save = await saving;
    await page.getByLabel("Group name").fill("West");
    await save.continue();
    await page.getByText("Saved the group East.").waitFor();
    assert.equal(await page.getByLabel("Group name").inputValue(), "West");
  });

  it("holds a range of times of day, names the Incident field, and confirms a release", async (test) => {
    const page = await fixture.openConsole(test, "#/camera/0");
    page.on("dialog", (dialog) => void dialog.accept());
    await page.getByRole("button", { name: "Hold…" }).click();
    for (const label of ["Start", "End"]) {
      const field = page.getByLabel(label, { exact: true });
      await field.fill(/\d\d:\d\d:\d\d/.exec(await field.inputValue())![0]);
    }
    await page.getByLabel("Incident").fill(" ");
    await page.keyboard.press("Enter");
    await page.getByText(/^Incident must/).waitFor();
    await page.getByLabel("Incident").fill("Creek");
    await page.keyboard.press("Enter");
    await page.getByRole("button", { name: "Release" }).click();
    await page.getByText(`Released the hold "Creek".`).waitFor();
  });

  it("turns a camera without a listed field of view to its widest, and releases it from the map", async (test) => {
    const zoom = { action: "aim", field_of_view_deg: 10 };
    await cluster.callApi("cameras/0/steering", { method: "POST", body: JSON.stringify(zoom) });
    const readSteering = async () => (await cluster.callApi("cameras/0")).steering;
    await waitUntil("the camera has zoomed", async () => (await readSteering()).pose.field_of_view_deg < 11);
    const page = await fixture.openConsole(
      test,
      "#/map?spot=45.09,-119.86",
      changeList("sites", { field_of_view_deg: null }),
    );
    await page.getByRole("button", { name: /Butte [\d.]+ km/ }).click();
    await waitUntil("the view is wide", async () => (await readSteering()).pose.field_of_view_deg === 70);
    await page.getByRole("button", { name: "Release" }).click();
    await page.getByRole("button", { name: "Release" }).waitFor({ state: "detached" });
    await changeList("cameras", { stall_cause: "no_route" })(page);
    await page.getByRole("button", { name: /Butte dark/ }).waitFor();
  });

  it("pans with an arrow key while steering, and writes no negative zero", async (test) => {
    const pose = { bearing_deg: 0, tilt_deg: -0.01, field_of_view_deg: 70, moving: false };
    const page = await fixture.openConsole(
      test,
      "#/camera/2",
      changeList("cameras", { steering: { pose, holder: null } }),
    );
    await page.getByText("tilt 0.0°").waitFor();
    await page.getByRole("button", { name: "Steer" }).click();
    await page.getByRole("button", { name: "Home", exact: true }).waitFor();
    const [request] = await Promise.all([page.waitForRequest("**/steering*"), page.keyboard.press("ArrowLeft")]);
    assert.ok(request.postDataJSON().pan < 0);
    assert.equal(await page.locator(".recorded").count(), 0);
  });

  it("fits a typed spot with its cameras, drops an old search error, and returns to all sites", async (test) => {
    const page = await fixture.openConsole(
      test,
      "#/map",
      changeList("cameras", { steering: { pose: null, holder: null } }),
    );
    const readScale = () => page.locator(".leaflet-control-scale").innerHTML();
    await page.getByText("Dark cameras").waitFor();
    const initialScale = await readScale();
    await page.getByLabel("Coordinates or site").fill("nowhere");
    await page.keyboard.press("Enter");
    await page.getByText("No site matches").waitFor();
    await page.locator(".map").click({ position: { x: 400, y: 100 } });
    await page.getByText("may face this spot").waitFor();
    assert.deepEqual([await page.getByText("No site matches").count(), await readScale()], [0, initialScale]);
    await page.getByLabel("Coordinates or site").fill("45.15, -119.95");
    await page.keyboard.press("Enter");
    await waitUntil("the map has zoomed out", async () => (await readScale()) !== initialScale);
    await page.getByRole("button", { name: "All sites" }).click();
    assert.equal(await readScale(), initialScale);
  });
});
