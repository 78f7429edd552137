// No garbled picture, and no old picture labeled live, whatever fails.
import assert from "node:assert/strict";
import { after, before, describe, it, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { waitUntil } from "../support/cluster";
import { Fixture, PixelLog } from "../support/fixture";
import { readFileCells } from "../support/pattern";
import { readStreamMedia, StreamProxy } from "../support/stream_proxy";

describe("live video", () => {
  const fixture = new Fixture();
  const { cluster } = fixture;
  before(() => fixture.start());
  after(() => fixture.stop());

  /** Runs `injectFault` between two periods of live video from camera 0, and then checks every picture. */
  async function checkPictures(
    test: TestContext,
    injectFault: (page: Page, log: PixelLog) => Promise<void>,
    prepare?: (page: Page) => Promise<unknown>,
  ) {
    const page = await fixture.openConsole(test, "#/wall?cameras=0", prepare);
    const log = new PixelLog(page, 0);
    await log.waitForPictures("live");
    await injectFault(page, log);
    await log.waitForPictures("live", 30);
    log.assertPicturesCorrect();
    log.assertPicturesOrdered();
    log.assertLivePicturesRecent();
  }

  for (const element of ["video", "canvas"]) {
    it(`freezes a ${element} until the next keyframe when a block is lost`, (test) => {
      const proxy = new StreamProxy();
      const prepare = async (page: Page) => {
        if (element === "canvas") await page.addInitScript("delete globalThis.MediaStreamTrackGenerator");
        await proxy.install(page);
      };
      const dropBlocks = async (page: Page, log: PixelLog) => {
        assert.equal(await page.locator(`.screen ${element}`).count(), 1);
        let keyframeId = -1n;
        proxy.forward = (frame, send, drop) => {
          const block = readStreamMedia(frame)?.block;
          if (block?.isKeyframe) keyframeId = block.id;
          if (block?.id !== keyframeId + 1n) send();
          else drop();
        };
        await log.waitForPictures("gap", 4, "Radio loss");
        proxy.forward = (_, send) => send();
      };
      return checkPictures(test, dropBlocks, prepare);
    });
  }

  it("names the cause while the route is down", (test) =>
    checkPictures(test, async (_, log) => {
      cluster.pauseNodes("relay:1");
      await log.waitForPictures("stalled", 1, "No route");
      await sleep(2000);
      cluster.resumeNodes();
    }));

  it("does not show delayed video as live", (test) => {
    const proxy = new StreamProxy();
    const delayBlocks = async (_: Page, log: PixelLog) => {
      proxy.forward = (frame, send) => (readStreamMedia(frame) ? void setTimeout(send, 3000) : send());
      await log.waitForPictures("gap", 1, "Slow connection");
      await sleep(3000);
      proxy.forward = (_, send) => send();
    };
    return checkPictures(test, delayBlocks, proxy.install);
  });

  it("fails over from a gateway that hangs", (test) =>
    checkPictures(test, async (page, log) => {
      const indicator = page.locator(".indicator", { hasText: "Gateways" });
      const title = await indicator.getAttribute("title");
      const activeIndex = cluster.gateways.findIndex((origin) => title?.includes(origin));
      cluster.pauseNodes(`gateway:${activeIndex}`);
      await page.waitForSelector(`.indicator[title*="${cluster.gateways[1 - activeIndex]}"]:has-text("Gateways 1/2")`);
      await log.waitForPictures("live", 30);
      cluster.resumeNodes();
    }));

  it("fails over when the connection closes", (test) => {
    const proxy = new StreamProxy();
    const closeConnection = async () => {
      const connection = proxy.connections.findLast((candidate) => candidate.hasCarriedVideo)!;
      await connection.close();
      await waitUntil("the other gateway sends video", () =>
        proxy.connections.some((other) => other.hasCarriedVideo && other.url !== connection.url),
      );
    };
    return checkPictures(test, closeConnection, proxy.install);
  });

  it("says so when no gateway answers, and reconnects", (test) =>
    checkPictures(test, async (page, log) => {
      cluster.pauseNodes("gateway:0", "gateway:1");
      await log.waitForPictures("stalled", 1, "Gateway failover");
      await page.waitForSelector("text=No gateway answers");
      await sleep(3000);
      cluster.resumeNodes();
    }));

  it("releases its pictures and subscriptions while the tab is hidden", (test) =>
    checkPictures(test, async (page) => {
      // Headless Chromium never hides a page.
      const setHidden = (isHidden: boolean) =>
        page.evaluate(`Object.defineProperty(document, "hidden", { value: ${isHidden}, configurable: true });
                       document.dispatchEvent(new Event("visibilitychange"))`);
      await setHidden(true);
      assert.equal(await page.locator("video, canvas, [data-state=live]").count(), 0);
      await waitUntil("camera 0 is not watched", async () => !(await cluster.callApi("cameras/0")).watched);
      await sleep(2000);
      await setHidden(false);
    }));

  it("is covered while its script hangs", (test) =>
    checkPictures(test, async (page) => {
      const session = await page.context().newCDPSession(page);
      let screenshot: Buffer | undefined;
      session.on("Page.screencastFrame", ({ data, sessionId }) => {
        screenshot = Buffer.from(data, "base64");
        session.send("Page.screencastFrameAck", { sessionId }).catch(() => undefined);
      });
      const countWhiteCells = () =>
        screenshot ? readFileCells(screenshot)[0]!.filter((cell) => cell > 207).length : NaN;
      await session.send("Page.startScreencast", { maxWidth: 320 });
      await waitUntil("the picture is on the screen", () => countWhiteCells() > 10);
      await page.route("**/hang", async (route) => {
        await waitUntil("the picture is covered", () => countWhiteCells() === 0);
        await sleep(1000);
        await route.fulfill({ body: "" });
      });
      await page.evaluate(
        `{ const request = new XMLHttpRequest(); request.open("GET", "hang", false); request.send(); }`,
      );
      await waitUntil("the picture is uncovered", () => countWhiteCells() > 10);
    }));

  it("closes every decoder when the view changes", async (test) => {
    const trackDecoders = `globalThis.decoders = [];
      globalThis.VideoDecoder = class extends VideoDecoder { constructor(init) { super(init); decoders.push(this); } };`;
    const page = await fixture.openConsole(test, "#/wall", (page) => page.addInitScript(trackDecoders));
    for (const hash of Array(4).fill(["#/overview", "#/camera/1", "#/map?node=camera:2", "#/wall"]).flat()) {
      await page.goto(`${cluster.gateways[0]}/${hash}`);
      await page.waitForSelector(".age");
    }
    await page.click("text=Clear");
    await page.waitForSelector("text=The wall is empty");
    assert.deepEqual(await page.evaluate("[...new Set(decoders.map((decoder) => decoder.state))]"), ["closed"]);
  });
});
