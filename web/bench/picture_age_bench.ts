// Usage: npm run bench:age -- [TILE_COUNT [DURATION_SECONDS]]
// Measures the age of the picture of the demo's farthest camera from its pixels. The cameras send 720p at 1.5 Mbit/s
// over RTSP. The age counts from the frame's departure at the IP camera, at every repaint.
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import type { Camera } from "../src/app/api";
import { launchChromium } from "../tests/support/browser";
import { Cluster } from "../tests/support/cluster";
import { PixelLog } from "../tests/support/fixture";
import { generateCameraVideo } from "../tests/support/pattern";
import { computeAgeMs, RtspCamera } from "../tests/support/rtsp_camera";
import { printDistribution } from "./distribution";

const tileCount = Number(process.argv[2] ?? 1);
const durationSeconds = Number(process.argv[3] ?? 60);
/** Divides the loop's length, and gives neighboring cameras different keyframe times. */
const PHASE_INTERVAL_FRAMES = 225;
const getPath = (relativePath: string) => fileURLToPath(new URL(relativePath, import.meta.url));

const cluster = new Cluster();
const videoPath = join(cluster.directory, "main.h264");
generateCameraVideo(videoPath);
const url = await new RtspCamera({ main: videoPath }, PHASE_INTERVAL_FRAMES).listen();
await cluster.start("up", getPath("../../scenarios/demo.toml"), "--set", `video.source="${url}main"`);
const browser = await launchChromium();
try {
  const page = await browser.newPage({ viewport: { width: 1920, height: 1080 } });
  await page.addInitScript({ path: getPath("../tests/support/pixel_probe.js") });
  await page.goto(`${cluster.gateways[0]}/#token=${cluster.token}`);
  await page.waitForSelector("[data-state=live]");
  await page.waitForSelector("text=cameras live");
  const cameras: Camera[] = (await cluster.callApi("cameras")).cameras;
  const farthest = cameras.sort((left, right) => right.route.length - left.route.length)[0]!;
  await page.goto(`${cluster.gateways[0]}/#/wall?cameras=${cameras.slice(0, tileCount).map(({ id }) => id)}`);
  await page.evaluate(`pixelProbeSelector = '[data-camera="${farthest.id}"]'`);
  await sleep(10_000);
  await page.evaluate("pixelSamples.length = 0");
  await sleep(1000 * durationSeconds);
  const log = new PixelLog(page, farthest.id);
  await log.collectSamples();
  log.assertPicturesCorrect();
  console.log(`The farthest camera is ${farthest.route.length + 1} hops from its gateway`);
  const ages = log.samples.map((sample) => computeAgeMs(sample.frameIndex!, sample.pixelUtcMs, PHASE_INTERVAL_FRAMES));
  printDistribution(`Picture age with ${tileCount} tiles, ms`, ages);
} finally {
  await browser.close();
  await cluster.stop();
}
