import assert from "node:assert/strict";
import { after, before, describe, it, type TestContext } from "node:test";
import type { Page } from "playwright-core";
import { waitUntil } from "../support/cluster";
import { Fixture, PASSWORD, waitForTiles } from "../support/fixture";
import { expectKnownBug } from "../support/known_bug";

async function submitLogin(page: Page, name: string, password = PASSWORD) {
  await page.getByLabel("Name", { exact: true }).fill(name);
  await page.getByLabel("Password").fill(password);
  await page.keyboard.press("Enter");
}

describe("sessions", () => {
  const fixture = new Fixture();
  const { cluster } = fixture;
  before(async () => {
    await fixture.start();
    await fixture.addUser("night", "viewer");
    await fixture.addUser("day", "viewer");
  });
  after(() => fixture.stop());

  async function logIn(test: TestContext, name: string, hash: string, gatewayIndex = 0) {
    const page = await fixture.openPage(test);
    await page.goto(`${cluster.gateways[gatewayIndex]}/${hash}`);
    await submitLogin(page, name);
    await page.waitForSelector("[data-state=live]");
    return page;
  }

  const readToken = async (page: Page, origin?: string) =>
    (await page.context().cookies(origin)).find(({ name }) => name === "ridgeline_session")!.value;

  async function waitForRevocation(token: string) {
    for (const origin of cluster.gateways) {
      const fetchStatus = async () => (await fetch(`${origin}/api/v1/status?token=${token}`)).status;
      await waitUntil(`${origin} refuses the token`, async () => (await fetchStatus()) === 401);
    }
  }

  it("logs a viewer in at the linked camera, without pinning", async (test) => {
    const page = await fixture.openPage(test);
    await page.goto(`${cluster.gateways[0]}/#/camera/2`);
    await submitLogin(page, "night", "wrong");
    await page.waitForSelector("text=The name or the password is wrong.");
    await submitLogin(page, "night");
    await page.waitForSelector(`[data-camera="2"][data-state=live]`);
    await page.reload();
    await page.getByRole("button", { name: "Add to wall" }).waitFor();
    assert.equal(await page.getByRole("button", { name: /Pin|Hold/ }).count(), 0);
  });

  it("removes the token from the address, refuses a wrong one, and logs a token out of every window", async (test) => {
    const page = await fixture.openPage(test);
    await page.goto(`${cluster.gateways[0]}/#token=wrong`);
    await page.waitForSelector("text=The token is invalid or expired.");
    await page.goto(`${cluster.gateways[0]}/#token=${cluster.token}`);
    await page.waitForSelector("[data-camera]");
    assert.doesNotMatch(page.url(), /token/);
    const otherWindow = await page.context().newPage();
    await otherWindow.goto(page.url());
    await otherWindow.click("text=Log out");
    await page.getByLabel("Password").waitFor();
  });

  it("ends the session on logout, and gives the next user neither its wall nor its history", async (test) => {
    const page = await logIn(test, "night", "#/wall?cameras=2");
    const token = await readToken(page);
    await page.keyboard.press("o");
    await page.click("text=Log out");
    await waitForRevocation(token);
    await submitLogin(page, "day");
    await waitForTiles(page, [1, 0, 2]);
    await page.goBack();
    await page.waitForURL(/cameras=1,0,2$/);
    await page.click("text=Log out");
    await submitLogin(page, "night");
    await waitForTiles(page, [2]);
  });

  it("stays logged out after a reload if no gateway heard the logout", async (test) => {
    const page = await logIn(test, "night", "#/wall");
    const token = await readToken(page);
    await page.route("**/api/v1/session", (route) => route.abort());
    await page.click("text=Log out");
    await page.getByLabel("Password").waitFor();
    await page.goto("about:blank");
    await page.unrouteAll();
    await page.goto(cluster.gateways[0]!);
    await page.getByLabel("Password").waitFor();
    await waitForRevocation(token);
  });

  for (const hostname of ["127.0.0.1", "localhost"]) {
    for (const credential of ["password", "token"]) {
      it(`logs a ${credential} out of the other gateway's window at ${hostname}`, async (test) => {
        const origins = [cluster.gateways[0]!, cluster.gateways[1]!.replace("127.0.0.1", hostname)];
        await fixture.setGatewayUrls(origins);
        const page = await fixture.openPage(test);
        test.after(() => fixture.setGatewayUrls(cluster.gateways));
        const otherWindow = await page.context().newPage();
        const windows = [page, otherWindow];
        for (const [index, window] of windows.entries()) {
          await window.goto(origins[index]!);
          await window.getByLabel("Password").waitFor();
        }
        for (const [index, window] of windows.entries()) {
          if (credential === "token") await window.goto(`${origins[index]}/#token=${cluster.token}`);
          else await submitLogin(window, "night");
          await window.waitForSelector("[data-camera]");
        }
        await page.click("text=Log out");
        await otherWindow.getByLabel("Password").waitFor();
        await otherWindow.reload();
        await otherWindow.getByLabel("Password").waitFor();
      });
    }
  }

  for (const credential of ["password", "token"]) {
    for (const isWindowOpen of [true, false]) {
      it(`logs a ${credential} out of an unreachable host whose window is ${isWindowOpen ? "open" : "closed"}`, async (test) => {
        const otherOrigin = cluster.gateways[1]!.replace("127.0.0.1", "localhost");
        await fixture.setGatewayUrls([cluster.gateways[0]!, otherOrigin]);
        const page = await logIn(test, "night", "#/wall");
        test.after(() => fixture.setGatewayUrls(cluster.gateways));
        const otherComputer = await logIn(test, "night", "#/wall");
        const otherWindow = await page.context().newPage();
        await otherWindow.goto(`${otherOrigin}/${credential === "token" ? `#token=${cluster.token}` : ""}`);
        if (credential === "password") await submitLogin(otherWindow, "night");
        await waitUntil("the service worker runs", () =>
          otherWindow.evaluate<boolean>(
            "navigator.serviceWorker.getRegistration('/?logout').then((entry) => entry?.active?.state === 'activated')",
          ),
        );
        const token = credential === "password" && (await readToken(page, otherOrigin));
        if (!isWindowOpen) await otherWindow.goto("about:blank");
        cluster.pauseNodes("gateway:1");
        const [popup] = await Promise.all([page.waitForEvent("popup"), page.click("text=Log out")]);
        await waitUntil("the pop-up window has closed", () => popup.isClosed());
        if (isWindowOpen) await otherWindow.getByLabel("Password").waitFor();
        cluster.resumeNodes();
        if (token) await waitForRevocation(token);
        await otherWindow.goto("about:blank");
        await otherWindow.goto(otherOrigin);
        await otherWindow.getByLabel("Password").waitFor();
        await otherComputer.reload();
        await otherComputer.waitForSelector("[data-camera]");
      });
    }
  }

  it("names an unreachable host without a service worker, and logs out there on request", async (test) => {
    const otherOrigin = cluster.gateways[1]!.replace("127.0.0.1", "localhost");
    await fixture.setGatewayUrls([cluster.gateways[0]!, otherOrigin]);
    const page = await logIn(test, "night", "#/wall");
    test.after(() => fixture.setGatewayUrls(cluster.gateways));
    const otherWindow = await page.context().newPage();
    await otherWindow.addInitScript("navigator.serviceWorker.register = () => Promise.reject(Error())");
    await otherWindow.goto(`${otherOrigin}/#token=${cluster.token}`);
    await otherWindow.waitForSelector("[data-camera]");
    await page.context().route(
      (url) => url.origin === otherOrigin && url.pathname === "/",
      (route) => route.abort(),
    );
    await page.click("text=Log out");
    await page.getByText(`may still be logged in at ${otherOrigin}`).waitFor();
    expectKnownBug(101, await otherWindow.getByLabel("Password").isVisible());
    await page.reload();
    await page.getByText(`may still be logged in at ${otherOrigin}`).waitFor();
    await page.context().unrouteAll();
    await page.click("text=Try again");
    await otherWindow.getByLabel("Password").waitFor();
  });

  it("keeps the next user's session at the other gateway when a tab opens at the first", async (test) => {
    const page = await logIn(test, "night", "#/wall");
    await page.click("text=Log out");
    await page.goto(cluster.gateways[1]!);
    await submitLogin(page, "day");
    await page.waitForSelector("[data-camera]");
    const tab = await page.context().newPage();
    await tab.goto(cluster.gateways[0]!);
    await tab.waitForSelector(`.user:text-is("day")`);
  });

  it("fails over to a gateway that was added while the console was open", async (test) => {
    await fixture.setGatewayUrls([cluster.gateways[0]!]);
    const page = await logIn(test, "night", "#/camera/1");
    test.after(() => fixture.setGatewayUrls(cluster.gateways));
    await Promise.all([page.waitForEvent("load"), fixture.setGatewayUrls(cluster.gateways)]);
    await page.waitForSelector(".camera-view [data-state=live]");
    cluster.pauseNodes("gateway:0");
    await page.waitForSelector(`.indicator[title*="Connected to ${cluster.gateways[1]}"]`);
  });

  it("moves to another gateway, with its session and view, when its own is removed", async (test) => {
    const page = await logIn(test, "night", "#/camera/1");
    test.after(() => fixture.setGatewayUrls(cluster.gateways));
    cluster.pauseNodes("gateway:0");
    await page.waitForSelector(`.indicator[title*="Connected to ${cluster.gateways[1]}"]`);
    await fixture.setGatewayUrls([cluster.gateways[1]!], [1]);
    await page.waitForURL(`${cluster.gateways[1]}/#/camera/1`);
    await page.waitForSelector(".camera-view [data-state=live]");
  });

  it("offers the login if its gateway is down and the other refuses the session", async (test) => {
    const page = await logIn(test, "night", "#/camera/1");
    const token = await readToken(page);
    // The other gateway must not take over before the session ends.
    await page.routeWebSocket(
      (url) => url.port === new URL(cluster.gateways[1]!).port,
      (socket) => socket.close(),
    );
    await page.reload();
    await page.waitForSelector("[data-state=live]");
    cluster.pauseNodes("gateway:0");
    await page.getByText("No gateway answers").first().waitFor();
    await fetch(`${cluster.gateways[1]}/api/v1/session?token=${token}`, { method: "DELETE" });
    await page.getByText("The session has ended.").waitFor();
  });

  it("logs in through the surviving gateway", async (test) => {
    const page = await fixture.openPage(test);
    await Promise.all([page.waitForResponse("**/api/v1/gateways"), page.goto(`${cluster.gateways[0]}/#/camera/1`)]);
    await page.getByLabel("Password").waitFor();
    cluster.pauseNodes("gateway:0");
    await submitLogin(page, "night");
    await page.waitForSelector("[data-state=live]");
  });

  it("stays logged in across a reload after a login through the other gateway", async (test) => {
    const page = await fixture.openPage(test);
    await Promise.all([page.waitForResponse("**/api/v1/gateways"), page.goto(cluster.gateways[0]!)]);
    await page.getByLabel("Password").waitFor();
    await page.route(`${cluster.gateways[0]}/api/v1/session`, (route) => route.abort(), { times: 1 });
    await submitLogin(page, "night");
    await page.waitForSelector("[data-camera]");
    await page.reload();
    await page.waitForSelector("[data-camera]");
  });

  for (const credential of ["password", "token"]) {
    it(`ends the ${credential} login of a closed window at another port`, async (test) => {
      const page = await fixture.openPage(test);
      const otherWindow = await page.context().newPage();
      await page.goto(cluster.gateways[0]!);
      await page.getByLabel("Password").waitFor();
      await otherWindow.goto(`${cluster.gateways[1]}/${credential === "token" ? `#token=${cluster.token}` : ""}`);
      if (credential === "password") await submitLogin(otherWindow, "day");
      await otherWindow.waitForSelector("[data-camera]");
      const token = credential === "token" ? cluster.token : await readToken(otherWindow);
      await otherWindow.close();
      await submitLogin(page, "night");
      await page.click("text=Log out");
      if (credential === "password") await waitForRevocation(token);
      await waitUntil(
        "the browser has forgotten the token",
        async () => !JSON.stringify(await page.context().storageState()).includes(token),
      );
    });
  }

  it("offers the login while no gateway can verify the session, and then resumes it", async (test) => {
    const page = await logIn(test, "night", "#/wall");
    const json = { error: "session_unverified", message: "log in again" };
    await page.route("**/api/v1/session", (route) => route.fulfill({ status: 503, json }));
    await page.reload();
    await page.getByText("Log in again.").waitFor();
    await page.unrouteAll();
    await page.waitForSelector("[data-camera]");
  });

  it("saves groups, which follow their user to another gateway and computer", async (test) => {
    const page = await logIn(test, "day", "#/wall?cameras=2,1");
    await page.getByLabel("Group name").fill("East side");
    await page.keyboard.press("Enter");
    await page.waitForSelector(".group >> text=East side");
    const otherPage = await logIn(test, "day", "#/wall", 1);
    await otherPage.click("text=East side");
    await waitForTiles(otherPage, [2, 1]);
  });
});
