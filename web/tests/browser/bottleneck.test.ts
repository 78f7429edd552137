import { it } from "node:test";
import { Fixture } from "../support/fixture";

// The relay is not told that its 60 Mbit/s radio now carries 1.2 Mbit/s, which is less than the camera's 1.5 Mbit/s.
const EVENTS = [
  `{ at_s = 1, action = "surge", target = "camera:0", factor = 15 }`,
  `{ at_s = 1, action = "throttle", target = "relay:1", factor = 0.02 }`,
];

it("a mesh with a slow radio", async (suite) => {
  const fixture = new Fixture();
  suite.after(() => fixture.stop());
  await fixture.startWithSources(`source = "synthetic"`, EVENTS.join());

  await suite.test("shows that relay as the bottleneck, with its measured rate and delay", async (test) => {
    const page = await fixture.openConsole(test, "#/map");
    await page.locator(".panel .row", { hasText: /Far Relay1\.[0-4] Mbit\/s, \d{3,} ms in queues/ }).waitFor();
    await page.goto(`${fixture.cluster.gateways[0]}/#/map?node=camera:0`);
    await page.getByText(/The route's bottleneck is Far Relay: 1\.[0-4] Mbit/).waitFor();
  });
});
