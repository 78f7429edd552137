// Gateways on different host names share no cookie, and every request to the other one is cross-site.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { type AddressInfo, connect } from "node:net";
import { pipeline } from "node:stream";
import { it } from "node:test";
import { createServer } from "node:tls";
import { waitUntil } from "../support/cluster";
import { Fixture, PASSWORD, PixelLog } from "../support/fixture";

/** Terminates TLS for a gateway, and returns the new origin. Chromium resolves every *.localhost to loopback. */
async function startTlsProxy(hostName: string, gatewayOrigin: string) {
  const options = `req -x509 -newkey ec -pkeyopt group:P-256 -noenc -keyout - -subj /CN=${hostName}`;
  const pem = execFileSync("openssl", options.split(" "), { stdio: "pipe" });
  const server = createServer({ key: pem, cert: pem }, (socket) =>
    pipeline(socket, connect(Number(new URL(gatewayOrigin).port), "127.0.0.1").setNoDelay(), socket, () => undefined),
  );
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return `https://${hostName}:${(server.address() as AddressInfo).port}`;
}

it("logs in, fails over, saves, exports and logs out over HTTPS, with gateways on different host names", async (test) => {
  const fixture = new Fixture({ ignoreHTTPSErrors: true });
  const { cluster } = fixture;
  try {
    await fixture.start();
    const origins = await Promise.all(
      ["south", "north"].map((name, index) => startTlsProxy(`${name}.localhost`, cluster.gateways[index]!)),
    );
    for (const index of origins.keys()) {
      const path = cluster.getConfigPath(`gateway:${index}`);
      writeFileSync(
        path,
        readFileSync(path, "utf8").replace(/gateway_urls = \[[^\]]*\]/, `gateway_urls = ${JSON.stringify(origins)}`),
      );
    }
    await fixture.addUser("night", "operator");
    await fixture.waitForFootage(1, 2000);
    fixture.extraOrigins = origins;

    await test.test("in one session", async (test) => {
      const page = await fixture.openPage(test);
      await page.goto(`${origins[0]}/#/wall?cameras=1`);
      await page.getByLabel("Name").fill("night");
      await page.getByLabel("Password").fill(PASSWORD);
      await page.keyboard.press("Enter");
      const log = new PixelLog(page, 1);
      await log.waitForPictures("live");
      const token = (await page.context().cookies()).find(({ name }) => name === "ridgeline_session")!.value;

      cluster.pauseNodes("gateway:0");
      await page.waitForSelector(`.indicator[title*="${origins[1]}"]`);
      await log.waitForPictures("live", 30);
      log.assertPicturesCorrect();
      await page.getByLabel("Group name").fill("Peak");
      await page.keyboard.press("Enter");
      await page.waitForSelector(`.group:has-text("Peak")`);
      await page.click("[data-tile]");
      await page.click("text=Export…");
      const [download] = await Promise.all([page.waitForEvent("download"), page.click("text=Download MP4")]);
      assert.equal(await download.failure(), null);

      await page.click("text=Log out");
      cluster.resumeNodes();
      const fetchStatus = async () => (await fetch(`${cluster.gateways[0]}/api/v1/status?token=${token}`)).status;
      await waitUntil("the first gateway refuses the token", async () => (await fetchStatus()) === 401);
    });
  } finally {
    await fixture.stop();
  }
});
