// Usage: npm run bench:steering -- [CLICK_COUNT [KEY=VALUE]...]
// Measures the time from a click in the picture until the browser presents a moved one, from its pixels. The cluster is
// a longer demo valley, with one camera 12 hops away. KEY=VALUE overrides the scenario. The camera is simulated, so
// a real one adds the delays of its ONVIF service, motors and encoder.
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { launchChromium } from "../tests/support/browser";
import { Cluster } from "../tests/support/cluster";
import { hasPictureMoved, locatePicturePoint, PICTURE_READER } from "../tests/support/steering";
import { printDistribution } from "./distribution";

const clickCount = Number(process.argv[2] ?? 100);
const overrides = [
  "topology.width_km=33",
  "topology.relay_count=176",
  "topology.camera_count=1",
  "topology.camera_hops=[12,12]",
  ...process.argv.slice(3),
];
/** A click that moves nothing counts as this long. */
const TIMEOUT_MS = 5000;
const START_MEASUREMENT = `{
  ${PICTURE_READER}
  const before = readPicture();
  window.delaysMs = new Promise((resolve) => addEventListener("click", ({ timeStamp }) => {
    const checkPicture = (_, { expectedDisplayTime, mediaTime }) => {
      // For a MediaStream, expectedDisplayTime can precede the picture's arrival.
      const displayMs = Math.max(expectedDisplayTime, performance.now());
      if ((${hasPictureMoved})(before, readPicture())) resolve([displayMs - timeStamp, displayMs - 1000 * mediaTime]);
      else video.requestVideoFrameCallback(checkPicture);
    };
    video.requestVideoFrameCallback(checkPicture);
    setTimeout(resolve, ${TIMEOUT_MS}, [${TIMEOUT_MS}, ${TIMEOUT_MS}]);
  }, { once: true, capture: true }));
  undefined;
}`;

const cluster = new Cluster();
const scenarioPath = fileURLToPath(new URL("../../scenarios/demo.toml", import.meta.url));
await cluster.start("up", scenarioPath, ...overrides.flatMap((override) => ["--set", override]));
const browser = await launchChromium();
try {
  const page = await browser.newPage({ viewport: { width: 1920, height: 1080 } });
  await page.goto(`${cluster.gateways[0]}/#token=${cluster.token}`);
  await page.waitForSelector("[data-state=live]");
  await page.goto(`${cluster.gateways[0]}/#/camera/0`);
  await page.getByRole("button", { name: "Steer", exact: true }).click();
  await sleep(10_000);
  const [delaysMs, agesMs, hopCounts]: [number[], number[], number[]] = [[], [], []];
  for (let index = 0; index < clickCount; ++index) {
    await page.evaluate(START_MEASUREMENT);
    await page.mouse.click(...(await locatePicturePoint(page, 0.65, 0.5)));
    const [delayMs, ageMs] = await page.evaluate<[number, number]>("delaysMs");
    delaysMs.push(delayMs);
    agesMs.push(ageMs);
    hopCounts.push((await cluster.callApi("cameras/0")).route.length + 1);
    // The camera comes to rest, and the clicks fall on every phase of the GOP.
    await sleep(900 + ((index * 137) % 300));
  }
  printDistribution("Hops", hopCounts);
  printDistribution("Age of the moved picture, an upper bound, ms", agesMs);
  printDistribution("From click to moved picture, ms", delaysMs);
} finally {
  await browser.close();
  await cluster.stop();
}
