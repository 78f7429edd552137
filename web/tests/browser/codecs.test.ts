import assert from "node:assert/strict";
import { describe, it, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { waitUntil } from "../support/cluster";
import { Fixture, PixelLog } from "../support/fixture";
import {
  countFramesBetween,
  generatePatternVideo,
  generateResolutionChanges,
  generateUnrestrictedVideo,
  H264_OPTIONS,
} from "../support/pattern";
import { readStreamMedia, StreamProxy } from "../support/stream_proxy";

type FixtureTest = (fixture: Fixture) => Promise<unknown>;

async function runWithSource(source: Parameters<Fixture["start"]>, run: FixtureTest) {
  const fixture = new Fixture();
  try {
    await fixture.start(...source);
    await run(fixture);
  } finally {
    await fixture.stop();
  }
}

const runWithVideo = (encoderOptions: string, run: FixtureTest) =>
  runWithSource([(path) => generatePatternVideo(path, encoderOptions)], run);

describe("sources", { concurrency: 3 }, () => {
  // The level is constant, so the codec string does not change and one decoder must follow the parameter sets.
  it("follows a resolution change in live and recorded video", (test) =>
    runWithSource([generateResolutionChanges, "pattern.h264"], async (fixture) => {
      const page = await fixture.openConsole(test, "#/camera/1");
      for (const state of ["live", "playing"]) {
        const log = new PixelLog(page, 1);
        await waitUntil(`every resolution has been ${state}`, async () => {
          await log.collectSamples();
          const widths = new Set(log.samples.filter((sample) => sample.state === state).map((sample) => sample.width));
          return [320, 640, 256].every((width) => widths.has(width));
        });
        log.assertPicturesCorrect();
        assert.ok(!log.samples.some((sample) => sample.notice === "Decoder error"));
        await page.keyboard.press("ArrowLeft");
      }
    }));

  async function checkFrameSteps(test: TestContext, fixture: Fixture) {
    const beginUtcMs = await fixture.waitForFootage(1, 5000);
    const page = await fixture.openConsole(test, `#/camera/1?at=${new Date(beginUtcMs).toISOString()}`);
    const log = new PixelLog(page, 1);
    await page.waitForSelector(".recorded[data-state=playing]");
    await sleep(2000);
    let expected = await log.waitForFrameIndex("the picture is shown", () => true);
    for (const key of ".".repeat(12) + ",".repeat(12)) {
      expected += key === "." ? 1 : -1;
      await page.waitForSelector(".recorded[data-state=playing]");
      await page.keyboard.press(key);
      await log.waitForFrameIndex(`frame ${expected} is shown`, (index) => index === expected);
    }
    log.assertPicturesCorrect();
  }

  it("a source without a reorder depth in its SPS", (suite) =>
    runWithSource([(path) => generateUnrestrictedVideo(path, 2), "pattern.h264"], async (fixture) => {
      await suite.test("shows correct live pictures in order", async (test) => {
        const log = new PixelLog(await fixture.openConsole(test, "#/wall?cameras=1"), 1);
        await log.waitForPictures("live", 90);
        log.assertPicturesCorrect();
        log.assertPicturesOrdered();
      });
      await suite.test("steps frame by frame", (test) => checkFrameSteps(test, fixture));
    }));

  it("a source with B-frames", (suite) =>
    runWithVideo(`${H264_OPTIONS} -bf 3 -b_strategy 0`, async (fixture) => {
      await suite.test("steps frame by frame", (test) => checkFrameSteps(test, fixture));
      for (const [hash, state] of [
        ["#/wall?cameras=1", "live"],
        ["#/overview", "still"],
      ] as const) {
        await suite.test(`shows correct ${state} pictures`, async (test) => {
          const log = new PixelLog(await fixture.openConsole(test, hash), 1);
          await log.waitForPictures(state, state === "live" ? 60 : 2);
          log.assertPicturesCorrect();
        });
      }
    }));

  it("a source with open GOPs", (suite) =>
    runWithVideo(
      `${H264_OPTIONS} -g 10 -bf 3 -b_strategy 0 -x264-params open-gop=1:b-pyramid=none`,
      async (fixture) => {
        await suite.test("steps frame by frame", (test) => checkFrameSteps(test, fixture));
        await suite.test("shows no leading picture after a gap", async (test) => {
          const proxy = new StreamProxy();
          proxy.forward = (frame, send, drop) =>
            (readStreamMedia(frame)?.block.id ?? 1n) % 3n !== 0n ? send() : drop();
          const log = new PixelLog(await fixture.openConsole(test, "#/wall?cameras=1", proxy.install), 1);
          await log.waitForPictures("live", 90);
          log.assertPicturesCorrect();
          log.assertPicturesOrdered();
        });
      },
    ));

  // With four reference pictures per GOP, every fourth keyframe has frame_num 0, at which Chromium cannot start.
  it("shows every recorded moment of open GOPs", (test) =>
    runWithVideo(
      `${H264_OPTIONS} -g 12 -bf 2 -b_strategy 0 -x264-params open-gop=1:b-pyramid=none`,
      async (fixture) => {
        const beginUtcMs = (await fixture.waitForFootage(1, 4000)) + 1000;
        const page = await fixture.openConsole(test, "#/wall?cameras=0");
        const log = new PixelLog(page, 1);
        // The first wall showed camera 1 live.
        await new PixelLog(page, 1).collectSamples();
        let previousIndex = -1;
        for (let utcMs = beginUtcMs; utcMs < beginUtcMs + 2000; utcMs += 200) {
          await page.goto(`${fixture.cluster.gateways[0]}/#/camera/1?at=${new Date(utcMs).toISOString()}`);
          const isLater = (index: number) => previousIndex < 0 || countFramesBetween(previousIndex, index - 1) < 300;
          previousIndex = await log.waitForFrameIndex(`the picture at +${utcMs - beginUtcMs} ms is shown`, isLater);
          await page.waitForSelector(".recorded[data-state=playing]");
        }
        log.assertPicturesCorrect();
      },
    ));

  for (const options of ["-intra-refresh 1", "-g 10 -bf 3 -b_strategy 0 -x264-params open-gop=1"]) {
    it(`explains why it cannot start a source with ${options}`, (test) =>
      runWithVideo(`${H264_OPTIONS} ${options}`, async (fixture) => {
        await fixture.waitForFootage(1, 2000);
        const page = await fixture.openConsole(test, "#/wall?cameras=1");
        await page.waitForSelector("text=Turn off the camera's intra refresh and open GOPs");
      }));
  }

  // Some GPUs decode H.265, but none its monochrome 12-bit profile.
  it("a source with an unsupported codec", (suite) =>
    runWithVideo(
      "-c:v libx265 -preset ultrafast -pix_fmt gray12le -x265-params keyint=30:bframes=0:log-level=error",
      async (fixture) => {
        await suite.test("gets an explanation on the wall and in the overview", async (test) => {
          const page = await fixture.openConsole(test, "#/wall?cameras=1");
          const notice = page.locator(`[data-camera="1"][data-state=unsupported] .notice`);
          assert.match((await notice.textContent())!, /cannot decode H\.265.*hev1\.4\..*Set the camera to .*H\.264/);
          await page.keyboard.press("o");
          await page.waitForSelector(`.thumbnails .notice:has-text("cannot decode H.265")`);
        });
        await suite.test("asks for HTTPS on a page without WebCodecs", async (test) => {
          const script =
            "delete globalThis.VideoDecoder; Object.defineProperty(globalThis, 'isSecureContext', { value: false })";
          const page = await fixture.openConsole(test, "#/wall?cameras=1", (page) => page.addInitScript(script));
          await page.waitForSelector("text=Video needs HTTPS");
        });
      },
    ));
});
