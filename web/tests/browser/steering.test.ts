import assert from "node:assert/strict";
import { after, before, describe, it, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import type { CameraPose } from "../../src/app/api";
import { computeCourse } from "../../src/map/geometry";
import { waitUntil } from "../support/cluster";
import { Fixture, PASSWORD } from "../support/fixture";
import { findSmokeColumn, hasPictureMoved, locatePicturePoint, readPicture } from "../support/steering";

/** The angle of the point halfway from the center to the edge of a picture that is 70° wide. */
const QUARTER_WIDTH_DEG = 19.3;

const getButton = (page: Page, name: string) => page.getByRole("button", { name, exact: true });
const isNear = (actualDeg: number, expectedDeg: number) => Math.abs(actualDeg - expectedDeg) < 0.5;

function usePanoramaFixture(fixture: Fixture) {
  before(() => fixture.startWithSources('source = "panorama"'));
  after(() => fixture.stop());
  return {
    waitForPose: (camera: number, description: string, isExpected: (pose: CameraPose) => boolean) =>
      waitUntil<CameraPose | null>(description, async () => {
        const { pose } = (await fixture.cluster.callApi(`cameras/${camera}`)).steering ?? {};
        return pose && !pose.moving && isExpected(pose) ? pose : null;
      }),
    async openControls(test: TestContext, camera: number) {
      const page = await fixture.openConsole(test, `#/camera/${camera}`);
      await page.waitForSelector(".camera-view [data-state=live]");
      await page.getByText("° wide").waitFor();
      await getButton(page, "Steer").click();
      await getButton(page, "Home").waitFor();
      return page;
    },
  };
}

describe("steering", () => {
  const fixture = new Fixture();
  const { cluster } = fixture;
  const { waitForPose, openControls } = usePanoramaFixture(fixture);

  it("centers a clicked point, and takes bearings with each picture's own pose", async (test) => {
    const recordedUtcMs = await fixture.waitForFootage(0, 1000);
    const page = await openControls(test, 0);
    const firstPicture = await readPicture(page);
    await sleep(300);
    assert.equal(hasPictureMoved(firstPicture, await readPicture(page)), false);
    await page.mouse.click(...(await locatePicturePoint(page, 0.75, 0.5)));
    await waitForPose(0, "the point is centered", (pose) => isNear(pose.bearing_deg, QUARTER_WIDTH_DEG));
    await waitUntil("the picture has moved", async () => hasPictureMoved(firstPicture, await readPicture(page)));
    // The facts and the map's view cone use the same site.
    await page.locator(".facts").getByText("19°").waitFor();

    await page.keyboard.press("b");
    const waitForBearing = (expectedDeg: number) =>
      waitUntil(`a click gives the bearing ${expectedDeg}`, async () => {
        await page.mouse.click(...(await locatePicturePoint(page, 0.75, 0.5)));
        return isNear(Number(/([\d.]+)°/.exec(await page.innerText(".bearing-bar"))?.[1]), expectedDeg);
      });
    await waitForBearing(2 * QUARTER_WIDTH_DEG);
    await page.goto(`${cluster.gateways[0]}/#/camera/0?at=${new Date(recordedUtcMs).toISOString()}`);
    await page.waitForSelector(".recorded");
    await waitForBearing(QUARTER_WIDTH_DEG);
  });

  it("refuses a bearing in footage from before a camera was realigned", async (test) => {
    const recordedUtcMs = await fixture.waitForFootage(0, 1000);
    const { sites } = await cluster.callApi("sites");
    const realignedSites = sites.map((site: object) => ({ ...site, realigned_at: "2100-01-01T00:00:00Z" }));
    const page = await fixture.openConsole(test, `#/camera/0?at=${new Date(recordedUtcMs).toISOString()}`, (blank) =>
      blank.route("**/api/v1/sites", (request) => request.fulfill({ json: { sites: realignedSites } })),
    );
    await page.waitForSelector(".recorded");
    await page.keyboard.press("b");
    await waitUntil("a click is refused", async () => {
      await page.locator(".recorded .bearing-overlay > div").click();
      return page.getByText("was turned or moved").first().isVisible();
    });
  });

  it("gives a steerable camera no direction before its first report", async (test) => {
    const omitReports = async (page: Page) => {
      const { cameras } = await cluster.callApi("cameras");
      const json = { cameras: cameras.map((camera: object) => ({ ...camera, steering: null })) };
      await page.route("**/api/v1/cameras", (route) => route.fulfill({ json }));
    };
    // Camera 0 faces west at pan 0.
    const page = await fixture.openConsole(test, "#/map?spot=45.005,-119.85", omitReports);
    assert.match((await page.textContent(".panel h2"))!, /may face this spot/);
  });

  it("refuses a bearing before a recorded picture is shown", async (test) => {
    const page = await fixture.openConsole(test, "#/camera/0?at=2100-01-01T00:00:00Z");
    await page.waitForSelector(".recorded");
    await page.keyboard.press("b");
    await waitUntil("a click is refused", async () => {
      await page.locator(".recorded .bearing-overlay > div").dispatchEvent("click");
      return page.getByText("is shown yet").first().isVisible();
    });
  });

  it("tells the gateway when it sent a command", async (test) => {
    const page = await openControls(test, 0);
    const sendTimes: (string | null)[] = [];
    page.on("request", (request) => {
      const url = new URL(request.url());
      if (url.pathname.endsWith("/steering")) sendTimes.push(url.searchParams.get("sent_at"));
    });
    const clickTimeMs = Date.now();
    await waitUntil("a command has sent_at", async () => {
      await getButton(page, "Home").click();
      return sendTimes.at(-1);
    });
    assert.ok(Date.parse(sendTimes.at(-1)!) >= clickTimeMs - 1000);

    // No status corrects a forward step of the computer's clock.
    await page.route("**/api/v1/status", () => undefined);
    await page.evaluate("{ const getTime = Date.now; Date.now = () => getTime() + 3600_000; }");
    sendTimes.length = 0;
    await waitUntil("another command is sent", async () => {
      await getButton(page, "Home").click();
      return sendTimes.at(-1);
    });
    assert.ok(Date.parse(sendTimes.at(-1)!) < Date.now() + 600_000);
  });

  it("saves, recalls and removes a preset", async (test) => {
    const page = await openControls(test, 1);
    const name = "<b>Fork & ridge";
    page.on("dialog", (dialog) => void dialog.accept(name));
    await getButton(page, "Zoom in").click({ delay: 600 });
    const saved = await waitForPose(1, "the camera has zoomed", (pose) => pose.field_of_view_deg < 70);
    await getButton(page, "Save preset…").click();
    await getButton(page, name).waitFor();
    await getButton(page, "Home").click();
    await waitForPose(1, "the camera is at Home", (pose) => pose.field_of_view_deg === 70);
    await getButton(page, name).click();
    const pose = await waitForPose(
      1,
      "the camera is at the preset",
      (next) => next.field_of_view_deg === saved.field_of_view_deg,
    );
    assert.ok(isNear(pose.bearing_deg, saved.bearing_deg));
    await getButton(page, `Remove ${name}`).click();
    await getButton(page, name).waitFor({ state: "detached" });
  });

  it("keeps the Steer button under the pointer on a double click", async (test) => {
    const page = await fixture.openConsole(test, "#/camera/1");
    await page.getByText("° wide").waitFor();
    const box = await getButton(page, "Steer").boundingBox();
    await getButton(page, "Steer").dblclick();
    await getButton(page, "Home").waitFor();
    assert.equal((await getButton(page, "Stop steering").boundingBox())!.y, box!.y);
  });

  it("names the holder at the other gateway, and steers on after a failover", async (test) => {
    await fixture.addUser("tower", "operator");
    const login = { method: "POST", body: JSON.stringify({ name: "tower", password: PASSWORD }) };
    const { token } = await (await fetch(`${cluster.gateways[1]}/api/v1/session`, login)).json();
    const otherPage = await fixture.openPage(test);
    await otherPage.goto(`${cluster.gateways[1]}/#token=${token}`);
    await otherPage.waitForSelector("[data-camera]");
    await otherPage.goto(`${cluster.gateways[1]}/#/camera/2`);
    const otherPanel = otherPage.getByRole("region", { name: "Steering" });

    const page = await openControls(test, 2);
    await getButton(page, "Home").click();
    await otherPanel.getByText("testbed is steering").waitFor();
    assert.equal(await getButton(otherPage, "Steer").count(), 0);
    const release = page.waitForResponse((response) => response.request().postData()?.includes("release") ?? false);
    await getButton(page, "Stop steering").click();
    assert.equal((await (await release).json()).holder, null);
    await getButton(otherPage, "Steer").waitFor();

    await getButton(page, "Steer").click();
    cluster.pauseNodes("gateway:0");
    await getButton(page, "Tilt up").hover();
    await page.mouse.down();
    await otherPanel.getByText("tilt 20.0°").waitFor();
  });
});

describe("a smoke report", () => {
  const fixture = new Fixture();
  const { waitForPose } = usePanoramaFixture(fixture);
  /** 19 km east and 15 km north of the sites' south-west corner. */
  const fire = { lat: 45.125, lng: -119.7585 };

  it("turns two cameras to the reported spot, and locates the smoke in their pictures", async (test) => {
    const page = await fixture.openConsole(test, "#/map?spot=45.09,-119.76");
    const aimedCamera = { action: "aim", tilt_deg: 20, field_of_view_deg: 10 };
    await fixture.cluster.callApi("cameras/0/steering", { method: "POST", body: JSON.stringify(aimedCamera) });
    await waitForPose(0, "the camera looks at the sky", (pose) => isNear(pose.tilt_deg, 20));
    await page.getByLabel("Range").selectOption("40");
    for (const [camera, name] of ["Cañon Butte", "& Peak"].entries()) {
      await page.getByRole("button", { name: new RegExp(`${name} [\\d.]+ km`) }).click();
      await waitForPose(camera, `${name} has turned`, (pose) => pose.bearing_deg > 45 && pose.bearing_deg < 70);
    }
    await page.getByText("2 cameras face this spot").waitFor();
    await getButton(page, "Watch on the wall").click();
    await page.click("text=Locate");
    for (const camera of [0, 1]) {
      const picture = page.locator(`.wall [data-camera="${camera}"][data-state=live]`);
      await waitUntil(`camera ${camera} gives a bearing`, async () => {
        const column = await picture.locator("video").evaluate(findSmokeColumn);
        const overlay = picture.locator(".bearing-overlay > div");
        const { width, height } = (await overlay.boundingBox())!;
        if (column) await overlay.click({ position: { x: column * width, y: height / 2 } });
        return (await page.locator(".bearing-bar button").count()) > camera;
      });
    }
    await page.click(".bearing-bar a");
    const [, lat, lng] = /(\S+), (\S+)/.exec(await page.getByText(/^Position/).innerText())!.map(Number);
    const errorKm = computeCourse(fire, { lat: lat!, lng: lng! }).distanceKm;
    assert.ok(errorKm < 1, `the position is ${errorKm} km from the fire`);
  });
});

describe("steering on a phone", () => {
  const viewport = { width: 390, height: 760 };
  const { waitForPose, openControls } = usePanoramaFixture(new Fixture({ viewport, hasTouch: true, isMobile: true }));

  it("shows the picture with the controls, and moves while a finger holds one", async (test) => {
    const page = await openControls(test, 0);
    await page.touchscreen.tap(...(await locatePicturePoint(page, 0.75, 0.5)));
    await waitForPose(0, "the point is centered", (pose) => isNear(pose.bearing_deg, QUARTER_WIDTH_DEG));

    const button = (await getButton(page, "Pan right").boundingBox())!;
    const [, pictureTop] = await locatePicturePoint(page, 0, 0);
    assert.ok(button.height >= 44 && pictureTop >= 0 && button.y + button.height <= viewport.height);
    const session = await page.context().newCDPSession(page);
    const touchPoints = [{ x: button.x + 20, y: button.y + 20 }];
    await session.send("Input.dispatchTouchEvent", { type: "touchStart", touchPoints });
    // One command moves 22.5°, so this needs renewals.
    await page.getByText(/Bearing ([6-9]\d|\d{3})\./).waitFor();
    await session.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [] });
    await waitForPose(0, "the camera has stopped", (pose) => pose.bearing_deg >= 60);
  });

  it("keeps the picture beside the controls in landscape", async (test) => {
    const page = await openControls(test, 1);
    await page.setViewportSize({ width: 844, height: 390 });
    for (const selector of [".zoom-area", ".move-pad"]) {
      await waitUntil(`${selector} is on the screen`, async () => {
        const { y, height } = (await page.locator(selector).boundingBox())!;
        return y >= 0 && height > 80 && y + height <= 391;
      });
    }
  });
});

describe("a steering lease", () => {
  const fixture = new Fixture();
  const { cluster } = fixture;
  const { openControls } = usePanoramaFixture(fixture);

  /** A lease expires after 30 s, so only the audit log tells that it was released. */
  const waitForRelease = (camera: number) =>
    waitUntil(`camera ${camera} is released`, () =>
      cluster
        .readAuditLog()
        .some((entry) => entry.camera === camera && entry.command?.action === "release" && entry.outcome === "applied"),
    );

  it("ends before a logout", async (test) => {
    await fixture.addUser("ann", "operator");
    const page = await fixture.openPage(test);
    await page.goto(`${cluster.gateways[0]}/#/camera/0`);
    await page.getByLabel("Name", { exact: true }).fill("ann");
    await page.getByLabel("Password").fill(PASSWORD);
    await page.keyboard.press("Enter");
    await getButton(page, "Steer").click();
    await getButton(page, "Pan left").click();
    await page.getByText("ann is steering").waitFor();
    await page.click("text=Log out");
    await waitForRelease(0);
  });

  it("ends when the controls close before the first reply", async (test) => {
    const page = await openControls(test, 1);
    await page.route("**/api/v1/cameras", () => undefined);
    await page.route("**/steering*", (route) => route.fetch().catch(() => undefined));
    await getButton(page, "Pan left").click();
    await page.keyboard.press("Escape");
    await waitForRelease(1);
  });

  it("ends when the page closes", async (test) => {
    const page = await openControls(test, 2);
    await getButton(page, "Pan left").click();
    await page.getByText("is steering").waitFor();
    await page.goto("about:blank");
    await waitForRelease(2);
  });
});
