import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Route } from "playwright-core";
import { waitUntil } from "../support/cluster";
import { Fixture } from "../support/fixture";
import { startSlowLine } from "../support/slow_line";

describe("slow replies", () => {
  const fixture = new Fixture();
  const { cluster } = fixture;
  before(() => fixture.startWithSources(`source = "panorama"`));
  after(() => fixture.stop());

  it("on a line that needs over 3 s for a keyframe, give the substream and no failover", async (test) => {
    const origins = await startSlowLine(test, cluster.gateways, 200);
    await fixture.setGatewayUrls(origins);
    test.after(() => fixture.setGatewayUrls(cluster.gateways));
    const page = await fixture.openPage(test);
    await page.goto(`${origins[0]}/#${new URLSearchParams({ token: cluster.token, view: "#/camera/0" })}`);
    await waitUntil("the substream is live", async () => {
      const text = await page.innerText(".picture");
      assert.doesNotMatch(text, /failover/i);
      return text.includes("Reduced quality: slow connection");
    });
  });

  it("of a gateway that the console has left are ignored", async (test) => {
    const page = await fixture.openConsole(test, "#/wall");
    await page.getByText("3 cameras live").waitFor();
    const { cameras } = await cluster.callApi("cameras");
    const request = await new Promise<Route>(
      (resolve) => void page.route(`${cluster.gateways[0]}/api/v1/cameras`, resolve),
    );
    cluster.pauseNodes("gateway:0");
    await page.waitForSelector(`.indicator[title*="Connected to ${cluster.gateways[1]}"]`);
    await page.waitForResponse(`${cluster.gateways[1]}/api/v1/cameras`);
    await page.route(`${cluster.gateways[1]}/api/v1/cameras`, () => undefined);
    await request.fulfill({ json: { cameras: [{ ...cameras[0], name: "Outdated" }] } });
    await sleep(1000);
    assert.doesNotMatch(await page.innerText("body"), /Outdated/);
  });
});
