// Rewinding, links, exports and holds.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, describe, it, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page, Route } from "playwright-core";
import { waitUntil } from "../support/cluster";
import { Fixture, PixelLog } from "../support/fixture";
import { FRAME_RATE, LOOP_FRAME_COUNT, readFileCells, readFrameIndex } from "../support/pattern";

describe("playback", () => {
  const fixture = new Fixture();
  const { cluster } = fixture;
  before(() => fixture.start());
  after(() => fixture.stop());

  async function openFootage(test: TestContext, durationMs: number) {
    const beginUtcMs = await fixture.waitForFootage(2, durationMs);
    const page = await fixture.openConsole(test, `#/camera/2?at=${new Date(beginUtcMs).toISOString()}`);
    await page.waitForSelector(".recorded[data-state=playing]");
    return { page, log: new PixelLog(page, 2) };
  }

  it("links to the paused picture, plays on from it, and shows a time-lapse", async (test) => {
    const beginUtcMs = await fixture.waitForFootage(2, 10_000);
    const page = await fixture.openConsole(test, `#/camera/2?at=${new Date(beginUtcMs).toISOString()}`);
    const log = new PixelLog(page, 2);
    await log.waitForPictures("playing", 1);
    assert.match((await page.textContent(".recorded-time"))!, /^Recorded 20\d\d-.* -0[78]:00$/);
    await page.keyboard.press(" ");
    await log.waitForPictures("playing", 20);
    await page.keyboard.press(" ");
    await page.keyboard.press("c");
    await page.waitForSelector("text=Copied a link to this moment.");
    const link = await page.evaluate(() => navigator.clipboard.readText());
    const linkedLog = new PixelLog(await fixture.openConsole(test, new URL(link).hash), 2);
    await waitUntil("the link shows the paused picture", async () => {
      await Promise.all([log.collectSamples(), linkedLog.collectSamples()]);
      return linkedLog.samples.at(-1)?.frameIndex === log.samples.at(-1)!.frameIndex;
    });

    const pausedIndex = log.samples.at(-1)!.frameIndex;
    const firstSampleIndex = log.samples.length;
    await page.getByRole("button", { name: "20×" }).click();
    await page.waitForSelector("[data-state=live]");
    await log.collectSamples();
    const timeLapse = log.samples
      .slice(firstSampleIndex)
      .filter(({ state, frameIndex }) => state === "playing" && frameIndex !== pausedIndex);
    assert.deepEqual([...new Set(timeLapse.map(({ frameIndex }) => frameIndex! % 60))], [0], "only keyframes");
    log.assertPicturesCorrect();
    linkedLog.assertPicturesCorrect();
  });

  it("draws a gap on the timeline and announces it in playback until it is backfilled", async (test) => {
    const page = await fixture.openConsole(test, "#/camera/0");
    const log = new PixelLog(page, 0);
    await log.waitForPictures("live");
    cluster.pauseNodes("relay:1");
    const gapUtcMs = Date.now() + 2000;
    await sleep(4000);
    await waitUntil("the timeline's gap is 3 s long", async () => {
      const { x, y, width } = (await page.locator(".track").boundingBox())!;
      await page.mouse.move(x + width * (1 - (Date.now() - gapUtcMs) / 300_000), y + 10);
      return /gap of ([3-9]\.|\d\d)/.test((await page.textContent(".track .hover"))!);
    });
    await page.goto(`${cluster.gateways[0]}/#/camera/0?at=${new Date(gapUtcMs).toISOString()}`);
    await page.waitForSelector(`.recorded .notice:has-text("No footage")`);

    // The player stays paused in the gap until the backfill closes it.
    cluster.resumeNodes();
    await page.waitForSelector(".recorded[data-state=playing]");
    assert.equal(await page.textContent(".caption .state"), "Paused");
  });

  it("exports a range as MP4", async (test) => {
    const beginUtcMs = await fixture.waitForFootage(1, 5000);
    const page = await fixture.openConsole(test, "#/camera/1");
    await page.click("text=Export…");
    await page.getByLabel("Start").fill("2020-01-01 00:00");
    await page.getByLabel("End").fill("2020-01-01 00:01");
    await page.click("text=Download MP4");
    await page.waitForSelector("dialog .error");

    await page.getByLabel("Start").fill(new Date(beginUtcMs).toISOString());
    await page.getByLabel("End").fill(new Date(beginUtcMs + 5000).toISOString());
    await page.waitForSelector("text=5.0 s of footage.");
    const [download] = await Promise.all([page.waitForEvent("download"), page.click("text=Download MP4")]);
    const frameIndices = readFileCells(await download.path()).map(readFrameIndex);
    assert.ok(
      frameIndices.length >= 5 * FRAME_RATE && frameIndices.length < 8 * FRAME_RATE,
      `${frameIndices.length} frames`,
    );
    assert.deepEqual(
      frameIndices,
      frameIndices.map((_, index) => (frameIndices[0]! + index) % LOOP_FRAME_COUNT),
    );
  });

  it("links to the picture of a paused time-lapse, in the address too", async (test) => {
    const { page, log } = await openFootage(test, 30_000);
    // Pausing inside the page does not depend on how fast the test's commands arrive.
    await page.evaluate(`(async () => {
      const pressKey = (key) => document.body.dispatchEvent(new KeyboardEvent("keydown", { key, bubbles: true }));
      const readTime = () => document.querySelector(".recorded-time").textContent;
      const startTime = readTime();
      [...document.querySelectorAll("button")].find((button) => button.textContent === "20×").click();
      while (readTime() === startTime) await new Promise(requestAnimationFrame);
      pressKey(" ");
    })()`);
    await page.keyboard.press("c");
    await page.waitForSelector("text=Copied a link to this moment.");
    const link = await page.evaluate(() => navigator.clipboard.readText());
    await page.waitForURL(link);
    const linkedLog = new PixelLog(await fixture.openConsole(test, new URL(link).hash), 2);
    await log.collectSamples();
    const pausedIndex = log.samples.at(-1)!.frameIndex;
    await linkedLog.waitForFrameIndex("the link shows the paused keyframe", (index) => index === pausedIndex);
    await sleep(500);
    await linkedLog.waitForFrameIndex("the link stays at it", (index) => index === pausedIndex);
  });

  it("opens a link with a UTC offset, and refuses one without a time", async (test) => {
    const localTime = new Date((await fixture.waitForFootage(2, 2000)) + 3600_000).toISOString().slice(0, 19);
    const page = await fixture.openConsole(test, `#/camera/2?at=${localTime}+01:00`);
    await page.waitForSelector(".recorded[data-state=playing]");
    await page.goto(`${cluster.gateways[0]}/#/camera/2?at=noon`);
    assert.match((await page.textContent("[role=alert]"))!, /This link is invalid.*got "noon"/);
  });

  it("pauses on Space after a click on any button", async (test) => {
    const { page } = await openFootage(test, 2000);
    await page.getByRole("button", { name: "Pin" }).click();
    await page.getByRole("button", { name: "Unpin" }).waitFor();
    await page.getByRole("button", { name: "On the wall" }).click();
    await page.keyboard.press(" ");
    await page.waitForSelector("text=Playback 1×");
    assert.equal(await page.getByRole("button", { name: "Add to wall" }).count(), 1);
    assert.equal((await cluster.callApi("cameras/2")).pinned, true);
  });

  it("holds a dragged range, and releases it", async (test) => {
    const { page } = await openFootage(test, 2000);
    const { x, y, width } = (await page.locator(".track").boundingBox())!;
    await page.mouse.move(x + 0.7 * width, y + 10);
    await page.mouse.down();
    await page.mouse.move(x + 0.9 * width, y + 10);
    await page.mouse.up();
    await page.waitForSelector("text=/(59|6\\d) s selected/");
    await page.keyboard.press("h");
    await page.getByLabel("Incident").fill("Mesa fire");
    await page.keyboard.press("Enter");
    await page.waitForSelector(`.hold:has-text("Mesa fire")`);
    const [hold] = (await cluster.callApi("holds")).holds;
    assert.deepEqual([hold.cameras, Math.round((Date.parse(hold.end) - Date.parse(hold.begin)) / 60_000)], [[2], 1]);

    page.once("dialog", (dialog) => void dialog.accept());
    await page.getByRole("button", { name: "Release" }).click();
    await page.waitForSelector(".hold", { state: "detached" });
    assert.deepEqual((await cluster.callApi("holds")).holds, []);
  });

  it("says when holds are unknown, repeats a hold without a copy, and releases a released one", async (test) => {
    const page = await fixture.openConsole(test, "#/wall");
    await page.route("**/api/v1/holds", async (route) => {
      if (route.request().method() === "POST") await route.fetch();
      await route.fulfill({ status: 503, json: { error: "unavailable", message: "too few archive nodes answered" } });
    });
    await page.goto(`${cluster.gateways[0]}/#/camera/2`);
    await page.getByText("Holds may be missing").waitFor();
    await page.keyboard.press("h");
    await page.getByLabel("Incident").fill("W".repeat(100));
    await page.click("text=Hold footage");
    await page.waitForSelector("dialog .error");
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await page.click("text=Hold footage");
    await page.waitForSelector("dialog", { state: "detached" });
    const { holds } = await cluster.callApi("holds");
    assert.equal(holds.length, 1);

    const release = page.getByRole("button", { name: "Release" });
    const { x, width } = (await release.boundingBox())!;
    assert.ok(x + width <= page.viewportSize()!.width);
    // Another operator is first.
    page.once("dialog", async (dialog) => {
      await cluster.callApi(`holds/${holds[0].id}`, { method: "DELETE" });
      await dialog.accept();
    });
    await release.click();
    await page.waitForSelector(".hold", { state: "detached" });
    assert.doesNotMatch((await page.textContent(".toast"))!, /no hold/);
  });

  it("reports a hold that fails after its dialog is closed", async (test) => {
    const page = await fixture.openConsole(test, "#/camera/2");
    const heldRoutes: Route[] = [];
    await page.route("**/api/v1/holds", (route) =>
      route.request().method() === "POST" ? void heldRoutes.push(route) : route.continue(),
    );
    await page.keyboard.press("h");
    await page.getByLabel("Incident").fill("Mesa fire");
    await page.keyboard.press("Enter");
    const route = await waitUntil("the hold is requested", () => heldRoutes[0]);
    await page.keyboard.press("Escape");
    await page.waitForSelector("dialog", { state: "detached" });
    const [alert] = await Promise.all([
      page.waitForEvent("dialog"),
      route.fulfill({ status: 503, json: { error: "unavailable", message: "too few archive nodes answered" } }),
    ]);
    assert.equal(alert.message(), 'The hold "Mesa fire" is not confirmed. Too few archive nodes answered.');
    await alert.accept();
  });

  it("runs three exports at a time, which leaves connections for other requests", async (test) => {
    const { page } = await openFootage(test, 5000);
    const heldRoutes: Route[] = [];
    await page.route("**/export.json?*", (route) => void heldRoutes.push(route));
    for (let index = 0; index < 4; ++index) {
      await page.keyboard.press("e");
      await page.click("text=Download MP4");
      await page.waitForSelector("progress");
      await page.keyboard.press("Escape");
      await page.waitForSelector("dialog", { state: "detached" });
    }
    await waitUntil("three exports run", () => heldRoutes.length >= 3);
    await page.waitForResponse("**/api/v1/cameras");
    assert.equal(heldRoutes.length, 3);
    await Promise.all([page.waitForEvent("download"), heldRoutes[0]!.continue()]);
    await waitUntil("the fourth export runs", () => heldRoutes.length === 4);
  });

  for (const extension of ["json", "mp4"]) {
    it(`continues an export at the next gateway if its own hangs at export.${extension}`, async (test) => {
      const { page } = await openFootage(test, 5000);
      await page.route(`${cluster.gateways[0]}/**/export.${extension}?*`, () => cluster.pauseNodes("gateway:0"));
      await page.keyboard.press("e");
      await Promise.all([page.waitForEvent("download"), page.click("text=Download MP4")]);
      await page.waitForSelector("text=Downloaded");
    });
  }

  it("downloads a range of several parts as ZIP, and marks a file that may be incomplete", async (test) => {
    const { page } = await openFootage(test, 5000);
    await page.route("**/export.json?*", (route) =>
      route.request().url().includes("allow_incomplete")
        ? route.fulfill({ json: { parts: [{ bytes: 1000 }, { bytes: 1000 }] } })
        : route.fulfill({ status: 503, json: { error: "unavailable", message: "too few archive nodes answered" } }),
    );
    await page.keyboard.press("e");
    await page.click("text=Download MP4");
    const [download] = await Promise.all([page.waitForEvent("download"), page.click("text=Download what is")]);
    assert.match(download.suggestedFilename(), /^camera-2-.*-incomplete\.zip$/);
  });

  it("reports estimated dates after the download of an MP4 file", async (test) => {
    const { page } = await openFootage(test, 5000);
    const span = { begin: "2026-01-01T00:00:00Z", end: "2026-01-01T00:00:01Z" };
    await page.route("**/export.json?*", (route) =>
      route.fulfill({ json: { parts: [{ bytes: 1000 }], estimated_dates: [span] } }),
    );
    await page.keyboard.press("e");
    await page.click("text=Download MP4");
    await page.getByText(/Downloaded .*\.mp4\. It has estimated times/).waitFor();
  });

  for (const hasWorker of [true, false]) {
    const openLargeExport = async (test: TestContext) => {
      const { page } = await openFootage(test, 5000);
      if (!hasWorker) await page.evaluate("void delete Navigator.prototype.serviceWorker");
      await page.route("**/export.json?*", (route) =>
        route.request().url().includes("allow_incomplete")
          ? route.fulfill({ json: { parts: [{ bytes: 2 ** 31 }] } })
          : route.fulfill({ status: 503, json: { error: "unavailable", message: "too few archive nodes answered" } }),
      );
      await page.keyboard.press("e");
      await page.click("text=Download MP4");
      await page.waitForSelector("dialog .error");
      return page;
    };
    const variant = hasWorker ? "through the service worker" : "without a service worker";

    it(`saves an export of over 1 GiB ${variant}, and marks it if it may be incomplete`, async (test) => {
      const page = await openLargeExport(test);
      const [download, request] = await Promise.all([
        page.waitForEvent("download"),
        page.waitForRequest("**/export.mp4?*"),
        page.click("text=Download what is"),
      ]);
      assert.match(download.suggestedFilename(), /^camera-2-.*-incomplete\.mp4$/);
      assert.equal(download.url().startsWith("blob:"), !hasWorker);
      await page.getByText("It may lack footage").waitFor();
      const expected = await (await fetch(`${request.url()}&token=${cluster.token}`)).arrayBuffer();
      assert.ok(readFileSync(await download.path()).equals(Buffer.from(expected)));
    });

    it(`reports an export of over 1 GiB that breaks off ${variant}`, async (test) => {
      const page = await openLargeExport(test);
      await page.evaluate(`{
        const fetchResponse = fetch;
        const start = (output) => {
          output.enqueue(new Uint8Array(1 << 20));
          window.breakOff = () => output.error(new TypeError());
        };
        window.fetch = async (url, options) =>
          url.includes("export.mp4") ? new Response(new ReadableStream({ start })) : fetchResponse(url, options);
      }`);
      const [download] = await Promise.all([
        hasWorker ? page.waitForEvent("download") : null,
        page.click("text=Download what is"),
      ]);
      await waitUntil("the export has begun", () => page.evaluate<boolean>("'breakOff' in window"));
      await page.evaluate("breakOff()");
      await page.waitForSelector(`dialog .error:has-text("The download was interrupted")`);
      if (download) assert.notEqual(await download.failure(), null);
    });
  }

  it("gives an export that the browser's storage cannot hold to the download manager", async (test) => {
    const { page } = await openFootage(test, 5000);
    await page.evaluate("void (Response.prototype.blob = () => Promise.reject(new TypeError()))");
    await page.keyboard.press("e");
    const [download] = await Promise.all([page.waitForEvent("download"), page.click("text=Download MP4")]);
    await page.getByText("The browser's download list shows whether it completes").waitFor();
    const expected = await (await fetch(download.url())).arrayBuffer();
    assert.ok(readFileSync(await download.path()).equals(Buffer.from(expected)));
  });

  it("offers a link to an export that the browser's storage cannot hold after a failover", async (test) => {
    const { page } = await openFootage(test, 5000);
    await page.evaluate("void (Response.prototype.blob = () => Promise.reject(new TypeError()))");
    test.after(() => cluster.resumeNodes());
    cluster.pauseNodes("gateway:0");
    await page.waitForSelector(`.indicator[title*="Connected to ${cluster.gateways[1]}"]`);
    await page.keyboard.press("e");
    await page.click("text=Download MP4");
    const link = page.getByRole("link", { name: "Save it with the browser" });
    const response = await fetch((await link.getAttribute("href"))!);
    assert.equal(response.headers.get("Content-Type"), "video/mp4");
    await response.arrayBuffer();
  });

  /** Starts an export of over 1 GiB whose body never ends. `prepare` runs once the login has installed the workers. */
  async function startEndlessExport(test: TestContext, prepare?: (page: Page) => Promise<unknown>) {
    const { page } = await openFootage(test, 5000);
    await waitUntil("the service workers are installed", () =>
      page.evaluate<boolean>("navigator.serviceWorker.getRegistration('/?logout').then(Boolean)"),
    );
    await prepare?.(page);
    await page.route("**/export.json?*", (route) => route.fulfill({ json: { parts: [{ bytes: 2 ** 31 }] } }));
    await page.evaluate(`{
      const fetchResponse = fetch;
      const pull = (output) => new Promise((resolve) => setTimeout(() => resolve(output.enqueue(new Uint8Array(4096))), 100));
      window.fetch = async (url, options) => {
        if (!url.includes("export.mp4")) return fetchResponse(url, options);
        return new Response(new ReadableStream({ pull }));
      };
    }`);
    await page.keyboard.press("e");
    const [download] = await Promise.all([page.waitForEvent("download"), page.click("text=Download MP4")]);
    return { page, download };
  }

  it("streams a large export although its own gateway no longer serves the service worker", async (test) => {
    const { download } = await startEndlessExport(test, (page) =>
      page.evaluate("void (navigator.serviceWorker.register = () => new Promise(() => undefined))"),
    );
    assert.match(download.url(), /\/download\//);
  });

  it("keeps a page under the control of the service worker of a large export", async (test) => {
    const { page } = await startEndlessExport(test);
    await waitUntil("a frame is controlled", () =>
      page.evaluate<boolean>("Array.from(frames).some((frame) => frame.navigator.serviceWorker.controller)"),
    );
  });

  it("cancels a large export when the user leaves the page", async (test) => {
    const { page, download } = await startEndlessExport(test);
    let failure: string | null = null;
    void download.failure().then(
      (reason) => (failure = reason),
      () => undefined,
    );
    page.on("dialog", (dialog) => void dialog.accept());
    await page.reload();
    await waitUntil("the download has failed", () => failure);
  });

  it("reports a download that breaks off", async (test) => {
    const { page } = await openFootage(test, 5000);
    await page.evaluate(`{
      const fetchResponse = fetch;
      const breakOff = () => new Response(new ReadableStream({ pull: (output) => output.error(new TypeError()) }));
      window.fetch = async (url, options) => (url.includes("export.mp4") ? breakOff() : fetchResponse(url, options));
    }`);
    await page.keyboard.press("e");
    await page.click("text=Download MP4");
    await page.waitForSelector(`dialog .error:has-text("The download was interrupted")`);
  });

  it("changes the time label before the repaint that shows its picture", async (test) => {
    const { page } = await openFootage(test, 30_000);
    // The timer runs after the microtasks of the frame that drew the picture.
    await page.evaluate(`{
      window.labelErrors = [];
      const { drawImage } = CanvasRenderingContext2D.prototype;
      let pictureUtcMs;
      CanvasRenderingContext2D.prototype.drawImage = function (picture, ...rest) {
        drawImage.call(this, picture, ...rest);
        if (!(picture instanceof VideoFrame) || !this.canvas.closest(".recorded")) return;
        pictureUtcMs = picture.timestamp / 1000;
        setTimeout(() => {
          const text = document.querySelector(".recorded-time")?.textContent.replace(/Recorded (.*) (.*) /, "$1T$2");
          if (text) labelErrors.push(Math.floor(pictureUtcMs / 1000) - Date.parse(text) / 1000);
        });
      };
    }`);
    await waitUntil("a time-lapse has shown 4 pictures", async () => {
      await page.getByRole("button", { name: "60×" }).click();
      await page.waitForSelector("[data-state=live]");
      return page.evaluate<boolean>("labelErrors.length >= 4");
    });
    assert.deepEqual([...new Set(await page.evaluate<number[]>("labelErrors"))], [0]);
  });

  it("says that a link's time is in the future", async (test) => {
    const page = await fixture.openConsole(test, "#/camera/2?at=2300-01-01T00:00:00Z");
    await page.getByText("This time is in the future").waitFor();
  });

  it("exports evidence with a manifest", async (test) => {
    const { page } = await openFootage(test, 5000);
    await page.keyboard.press("e");
    await page.getByLabel("File").selectOption("zip");
    const [download] = await Promise.all([page.waitForEvent("download"), page.click("text=Download ZIP")]);
    assert.ok(readFileSync(await download.path()).includes("manifest.json"));
  });
});
