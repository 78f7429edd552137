// H.264 from RTSP, main and substream: no picture is garbled, repeated or older than its label.
import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, describe, it, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { waitUntil } from "../support/cluster";
import { Fixture, PixelLog } from "../support/fixture";
import { generatePatternVideo, H264_OPTIONS } from "../support/pattern";
import { computeAgeMs, RtspCamera } from "../support/rtsp_camera";
import { readStreamMedia, StreamProxy } from "../support/stream_proxy";

const [MAIN_WIDTH, SUBSTREAM_WIDTH] = [320, 160];
/** A label dates a frame by its arrival at the camera node, and is refreshed once per repaint. */
const LABEL_TOLERANCE_MS = 250;

describe("a camera with a substream", () => {
  const fixture = new Fixture();
  const { cluster } = fixture;
  let camera: RtspCamera;
  before(async () => {
    const paths = { main: join(cluster.directory, "main.h264"), sub: join(cluster.directory, "sub.h264") };
    generatePatternVideo(paths.main);
    generatePatternVideo(paths.sub, `${H264_OPTIONS} -g 30 -s ${SUBSTREAM_WIDTH}x90`);
    camera = new RtspCamera(paths);
    const url = await camera.listen();
    await fixture.startWithSources(`source = "${url}main", substream_source = "${url}sub"`);
  });
  after(() => fixture.stop());

  async function checkPictures(
    test: TestContext,
    injectFaults: (log: PixelLog, proxy: StreamProxy, page: Page) => Promise<void>,
  ) {
    const proxy = new StreamProxy();
    test.after(() => camera.setPausedStreams());
    const page = await fixture.openConsole(test, "#/wall?cameras=0", proxy.install);
    const log = new PixelLog(page, 0);
    await log.waitForPictures("live");
    await injectFaults(log, proxy, page);
    log.assertPicturesCorrect();
    log.assertPicturesOrdered();
    for (const { state, frameIndex, labelUtcMs, labelAgeMs } of log.samples.slice(1)) {
      // The label precedes the pixels, which may be a newer frame's.
      const ageMs = computeAgeMs(frameIndex!, labelUtcMs + 1000) - 1000;
      const maxAgeMs = Math.min(labelAgeMs + LABEL_TOLERANCE_MS, ["live", "reduced"].includes(state) ? 2000 : Infinity);
      assert.ok(ageMs <= maxAgeMs, `frame ${frameIndex} was ${ageMs} ms old, and labeled ${state}, ${labelAgeMs} ms`);
    }
    const expectedWidths: Record<string, number> = { live: MAIN_WIDTH, reduced: SUBSTREAM_WIDTH };
    let firstMismatch: (typeof log.samples)[number] | undefined;
    for (const sample of log.samples) {
      firstMismatch =
        sample.width === (expectedWidths[sample.state] ?? sample.width) ? undefined : (firstMismatch ?? sample);
      const durationMs = sample.labelUtcMs - (firstMismatch?.pixelUtcMs ?? Infinity);
      assert.ok(
        durationMs <= LABEL_TOLERANCE_MS,
        `a width of ${sample.width} was labeled ${sample.state} for ${durationMs} ms`,
      );
    }
  }

  it("switches to the substream and back, with a failover on each stream", (test) =>
    checkPictures(test, async (log, _, page) => {
      const failOver = async (state: string) => {
        await page.waitForSelector(`.indicator:has-text("Gateways 2/2")`);
        cluster.pauseNodes(`gateway:${(await cluster.callApi("cameras/0")).gateway}`);
        await page.waitForSelector(`.indicator:has-text("Gateways 1/2")`);
        await log.waitForPictures(state, 30);
        cluster.resumeNodes();
      };
      camera.setPausedStreams("main");
      await log.waitForPictures("reduced", 30);
      await page.waitForSelector("text=Reduced quality: camera silent");
      await failOver("reduced");
      camera.setPausedStreams();
      await log.waitForPictures("live", 30);
      await failOver("live");
    }));

  it("resumes from recovered blocks without a keyframe, and never shows them", (test) =>
    checkPictures(test, async (log, proxy) => {
      // Holds back the block after each keyframe block until the next one is complete.
      let heldId = -1n;
      const held: (() => void)[] = [];
      const hiddenRanges: [beginUtcMs: number, endUtcMs: number][] = [];
      proxy.forward = (frame, send) => {
        const media = readStreamMedia(frame);
        const block = media?.stream === "main" ? media.block : undefined;
        if (block?.isKeyframe && held.length === 0) heldId = block.id + 1n;
        if (block?.id === heldId && !block.isKeyframe) held.push(send);
        else send();
        if (block?.id === heldId && media!.isComplete && !block.isKeyframe) {
          hiddenRanges.push([block.captureUtcMs, block.captureUtcMs + block.durationMs]);
        }
        if (block && block.id > heldId && media!.isComplete) for (const sendHeld of held.splice(0)) sendHeld();
      };
      // The camera may still be sending its substream, whose pictures fill the gaps and prove no resumption.
      const listFrames = (isMatch: (captureUtcMs: number) => boolean) =>
        log.samples.filter(
          ({ width, frameIndex, labelUtcMs }) =>
            width === MAIN_WIDTH && isMatch(labelUtcMs + 1000 - computeAgeMs(frameIndex!, labelUtcMs + 1000)),
        );
      await waitUntil("three GOPs have resumed before their end", async () => {
        await log.collectSamples();
        const getGopEndMs = (utcMs: number) => Math.ceil(utcMs / 2000) * 2000 - 1;
        const hasResumed = ([, end]: [number, number]) =>
          listFrames((utcMs) => utcMs > end && utcMs < getGopEndMs(end)).length > 0;
        return hiddenRanges.filter(hasResumed).length >= 3;
      });
      // The margin covers the difference between the camera's clock and the date of its blocks.
      assert.deepEqual(
        listFrames((utcMs) => hiddenRanges.some(([begin, end]) => utcMs > begin + 50 && utcMs < end - 150)),
        [],
      );
    }));

  it("shows stills of the substream while the main stream is silent", async (test) => {
    test.after(() => camera.setPausedStreams());
    camera.setPausedStreams("main");
    const page = await fixture.openConsole(test, "#/overview");
    await page.waitForSelector("text=3 cameras live, 3 reduced");
    const log = new PixelLog(page, 0);
    await log.waitForPictures("still", 2);
    log.assertPicturesCorrect();
  });

  it("receives only the substream in low bandwidth mode", (test) =>
    checkPictures(test, async (log, proxy, page) => {
      const button = page.getByRole("button", { name: "Low bandwidth" });
      await button.click();
      await log.waitForPictures("reduced", 30);
      const streams = new Set<string | undefined>();
      proxy.forward = (frame, send) => {
        streams.add(readStreamMedia(frame)?.stream);
        send();
      };
      await log.waitForPictures("reduced", 30);
      assert.equal(streams.has("main"), false);
      await button.click();
      await log.waitForPictures("live", 30);
    }));

  it("stays live on the substream when the connection cannot carry the main stream", (test) =>
    checkPictures(test, async (log, proxy, page) => {
      proxy.forward = (frame, send) =>
        readStreamMedia(frame)?.stream === "main" ? void sleep(2500).then(send) : send();
      await log.waitForPictures("reduced", 30);
      await page.waitForSelector("text=Reduced quality: slow connection");
    }));
});
