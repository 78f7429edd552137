import assert from "node:assert/strict";
import { it } from "node:test";
import { Fixture, PixelLog } from "../support/fixture";
import { H264_OPTIONS } from "../support/pattern";

async function runWithVideo(encoderOptions: string, run: (fixture: Fixture) => Promise<unknown>) {
  const fixture = new Fixture();
  try {
    await fixture.start(encoderOptions, 10_000);
    await run(fixture);
  } finally {
    await fixture.stop();
  }
}

it("a source with B-frames", (suite) =>
  runWithVideo(`${H264_OPTIONS} -bf 3 -b_strategy 0`, async (fixture) => {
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
