import assert from "node:assert/strict";
import { appendFileSync, writeFileSync } from "node:fs";
import { after, before, describe, it } from "node:test";
import { waitUntil } from "../support/cluster";
import { Fixture } from "../support/fixture";

describe("a camera in reserve mode", () => {
  const fixture = new Fixture();
  const { cluster } = fixture;
  const getCamera = () => cluster.callApi("cameras/0");
  const waitForReserve = () =>
    waitUntil("the camera is in reserve mode", async () => (await getCamera()).stall_cause === "reserve");
  before(async () => {
    await fixture.startWithSources(`source = "panorama"`);
    const path = cluster.getConfigPath("camera:0");
    appendFileSync(path, "\n[reserve]\nstill_interval_s = 5\nlinger_s = 2\n");
    writeFileSync(path.replace("node.toml", "battery"), "9\n");
    writeFileSync(path.replace("node.toml", "camera-power"), "#!/bin/sh\n", { mode: 0o700 });
    await waitUntil("the camera is live", async () => (await getCamera()).live);
    await cluster.callApi("nodes/camera:0/restart", { method: "POST" });
  });
  after(() => fixture.stop());

  it("shows its stills in the overview, and wakes once it is opened", async (test) => {
    await waitForReserve();
    // openConsole() passes the wall, which would watch the camera.
    const page = await fixture.openPage(test);
    await page.goto(`${cluster.gateways[0]}/#${new URLSearchParams({ token: cluster.token, view: "#/overview" })}`);
    const tile = page.locator(`.picture[data-camera="0"]`);
    await tile.getByRole("img", { name: "Still" }).waitFor();
    const firstTime = (await getCamera()).last_picture;
    await waitUntil("a later still is taken", async () => (await getCamera()).last_picture !== firstTime);
    assert.match(await tile.innerText(), /Reserve: still from [\d.]+ s ago/);
    assert.equal((await getCamera()).stall_cause, "reserve");
    await page.getByText("1 in reserve").waitFor();
    await tile.click();
    await page.locator(`[data-state=live][data-camera="0"]`).waitFor();
  });

  it("wakes when it is steered", async () => {
    await waitForReserve();
    await cluster.callApi("cameras/0/steering", { method: "POST", body: JSON.stringify({ action: "stop" }) });
    await waitUntil("the camera is live", async () => (await getCamera()).live);
  });
});
