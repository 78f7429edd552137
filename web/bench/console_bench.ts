// Usage: npm run bench -- [CAMERA_COUNT [SOAK_SECONDS]]
// Measures the console in headless Chromium against the demo, with cameras of 720p at 1.5 Mbit/s.
import { setTimeout as sleep } from "node:timers/promises";
import { launchChromium } from "../tests/support/browser";
import { Cluster } from "../tests/support/cluster";
import { printDistribution } from "./distribution";

const cameraCount = Number(process.argv[2] ?? 16);
const soakSeconds = Number(process.argv[3] ?? 60);
const allCameras = [...Array(cameraCount).keys()];

const cluster = new Cluster();
await cluster.start("demo", "--no-browser", "--no-detector", "--cameras", String(cameraCount));
const browser = await launchChromium();
const page = await browser.newPage({ viewport: { width: 1920, height: 1080 } });
const [browserSession, pageSession] = [await browser.newBrowserCDPSession(), await page.context().newCDPSession(page)];

/** Returns the milliseconds from the change of address until each selector has matched. */
function measureNavigation(hash: string, selectors: string[]): Promise<number[]> {
  return page.evaluate(
    async ([hash, selectors]) => {
      const startTimeMs = performance.now();
      location.hash = hash;
      return Promise.all(
        selectors.map(async (selector) => {
          while (!document.querySelector(selector)) await new Promise(requestAnimationFrame);
          return performance.now() - startTimeMs;
        }),
      );
    },
    [hash, selectors] as const,
  );
}

/** A tile has an age once its picture is on the screen. */
const openWall = (cameras: number[], addedCameras = cameras) =>
  measureNavigation(
    `#/wall?cameras=${cameras}`,
    addedCameras.map((camera) => `[data-camera="${camera}"] .age`),
  );

async function measureFirstPicture(name: string, existing: number[], added: number[][]) {
  const times: number[] = [];
  for (const cameras of added) {
    await openWall(existing);
    await sleep(500 + 500 * Math.random());
    times.push(...(await openWall([...existing, ...cameras], cameras)));
  }
  printDistribution(`First picture, ${name}, ms`, times);
}

async function measureFullWall(name: string) {
  const readCpuSeconds = async () =>
    (await browserSession.send("SystemInfo.getProcessInfo")).processInfo.reduce((sum, { cpuTime }) => sum + cpuTime, 0);
  await openWall(allCameras);
  await sleep(4000);
  const [startTimeMs, startCpuSeconds] = [performance.now(), await readCpuSeconds()];
  const samples: { isLive: boolean; ageMs: number }[] = [];
  for (let index = 0; index < 40; ++index) {
    await sleep(500);
    const readTiles = (tiles: HTMLElement[]) =>
      tiles.map((tile) => ({
        isLive: tile.querySelector(".state")!.textContent === "Live",
        ageMs: 1000 * parseFloat(tile.querySelector(".age")!.textContent),
      }));
    samples.push(...(await page.$$eval(".picture", readTiles)));
  }
  const cores = (1000 * ((await readCpuSeconds()) - startCpuSeconds)) / (performance.now() - startTimeMs);
  const livePercent = (100 * samples.filter((sample) => sample.isLive).length) / samples.length;
  console.log(`${name}: ${cores.toFixed(2)} cores, ${livePercent.toFixed(1)}% of samples live`);
  printDistribution(
    `${name}, picture age, ms`,
    samples.map((sample) => sample.ageMs),
  );
}

async function measureStallNotice() {
  const times: number[] = [];
  for (const camera of allCameras.slice(0, 10)) {
    await openWall([camera]);
    await page.waitForSelector("[data-state=live]");
    cluster.pauseNodes(`camera:${camera}`);
    times.push(...(await measureNavigation(`#/wall?cameras=${camera}`, [".notice"])));
    cluster.resumeNodes();
  }
  printDistribution("From a camera's stop to the notice, ms", times);
}

async function measureMemory() {
  const printMemory = async (switchCount: number) => {
    await openWall([]);
    await sleep(2000);
    await pageSession.send("HeapProfiler.collectGarbage");
    const { usedSize } = await pageSession.send("Runtime.getHeapUsage");
    const { nodes, jsEventListeners } = await pageSession.send("Memory.getDOMCounters");
    console.log(
      `After ${switchCount} views: heap ${(usedSize / 1e6).toFixed(1)} MB, ${nodes} DOM nodes, ${jsEventListeners} listeners`,
    );
  };
  let switchCount = 0;
  for (let round = 0; round < 3; ++round) {
    for (const endTimeMs = Date.now() + (1000 * soakSeconds) / 3; Date.now() < endTimeMs; switchCount += 4) {
      await openWall(allCameras);
      await measureNavigation("#/map?node=camera:1", [".panel .age"]);
      await measureNavigation("#/overview", [".thumbnails .age"]);
      await measureNavigation(`#/camera/2?at=${new Date(Date.now() - 5000).toISOString()}`, [".recorded .age"]);
    }
    await printMemory(switchCount);
  }
}

try {
  await page.goto(`${cluster.gateways[0]}/#token=${cluster.token}`);
  await page.waitForSelector(`text=${cameraCount} cameras live`);
  await sleep(5000);
  await measureFirstPicture(
    "one tile",
    [],
    [...allCameras, ...allCameras].map((camera) => [camera]),
  );
  await measureFirstPicture("the last tile of a full wall", allCameras.slice(1), Array(40).fill([0]));
  await measureFirstPicture("a full wall at once", [], Array(10).fill(allCameras));
  for (const stream of Array(3).fill(["main streams", "substreams"]).flat()) {
    await measureFullWall(`Full wall of ${stream}`);
    await page.getByRole("button", { name: "Low bandwidth" }).click();
  }
  await measureStallNotice();
  await measureMemory();
} finally {
  await browser.close();
  await cluster.stop();
}
