// Usage: npm run bench:fleet -- [CAMERA_COUNT]
// Measures the console's longest tasks in headless Chromium, with generated lists of cameras and five times as many relays.
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { launchChromium } from "../tests/support/browser";
import { Cluster } from "../tests/support/cluster";

const cameraCount = Number(process.argv[2] ?? 20_000);
const relayCount = 5 * cameraCount;
const columnCount = Math.ceil(Math.sqrt(relayCount));
const VIEW_DURATION_MS = 15_000;
const SPACING_DEG = 0.012;
const DARK_INTERVAL = 50;

const cluster = new Cluster();
await cluster.start("demo", "--no-browser", "--no-detector", "--cameras", "2");
const [camera] = (await cluster.callApi("cameras")).cameras;
const [fleetNode] = (await cluster.callApi("nodes")).nodes;

const createList = <T>(length: number, create: (index: number) => T): T[] =>
  Array.from({ length }, (_, index) => create(index));
const getRelay = (index: number): string => `relay:${index % relayCount}`;
const createSite = (node: string, index: number, offsetDeg: number): object => ({
  ...{ node, site_id: node, name: `Tower ${node}` },
  latitude_deg: 40 + SPACING_DEG * (Math.floor(index / columnCount) + ((index * 0.618034) % 0.7)) + offsetDeg,
  longitude_deg: -122 + SPACING_DEG * ((index % columnCount) + ((index * 0.754878) % 0.7)),
  bearing_deg: offsetDeg ? (137 * index) % 360 : null,
  field_of_view_deg: offsetDeg ? 60 : null,
});
const sites = [
  ...createList(cameraCount, (id) => createSite(`camera:${id}`, 5 * id, SPACING_DEG / 2)),
  ...createList(relayCount, (index) => createSite(getRelay(index), index, 0)),
] as { node: string }[];
const lists: Record<string, object[]> = {
  sites,
  nodes: sites.map(({ node }) => ({ ...fleetNode, node, site_id: node, up: true })),
  cameras: createList(cameraCount, (id) => ({
    ...{ ...camera, id, name: `Tower ${(id * 7919) % cameraCount}`, gateway: 0, last_picture_age_ms: 500 },
    stall_cause: id % DARK_INTERVAL === DARK_INTERVAL - 1 ? "no_route" : null,
    route: createList(12, (hop) =>
      getRelay(Math.min(5 * id + hop * columnCount, relayCount - columnCount + ((5 * id) % columnCount))),
    ),
    steering:
      id % 4
        ? null
        : { pose: { bearing_deg: 0, tilt_deg: 0, field_of_view_deg: 60, moving: false }, holder: null, patrol: "off" },
  })),
  relays: createList(relayCount, (index) => ({
    ...{
      node: getRelay(index),
      site_id: getRelay(index),
      age_ms: 1000,
      utilization: (index % 70) / 100,
      queue_delay_ms: 3,
    },
    links: [1, columnCount, columnCount + 1].map((offset) => ({
      neighbor: getRelay(index + offset < relayCount && (index + 1) % columnCount ? index + offset : index),
      reception_rate: 0.5 + ((index + offset) % 50) / 100,
      traffic_share: 0.3,
    })),
  })),
};
const bodies = new Map(
  Object.entries(lists).map(([name, list]) => [`/${name}`, Buffer.from(JSON.stringify({ [name]: list }))]),
);
const server = createServer((request, response) => response.end(bodies.get(request.url!))).listen(0, "127.0.0.1");
await once(server, "listening");

const browser = await launchChromium();
try {
  const page = await browser.newPage({ viewport: { width: 1920, height: 1080 } });
  for (const path of bodies.keys()) {
    const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}${path}`;
    await page.route(`**/api/v1${path}`, (route) => route.continue({ url }));
  }
  await page.addInitScript(
    `window.taskTimes = [];
     new PerformanceObserver((list) => taskTimes.push(...list.getEntries().map((task) => task.duration))).observe({ type: "longtask" });`,
  );
  const printTasks = async (name: string): Promise<void> => {
    await sleep(VIEW_DURATION_MS);
    const times = await page.evaluate<number[]>("taskTimes.splice(0)");
    const slowCount = times.filter((timeMs) => timeMs > 100).length;
    console.log(`${name}: longest task ${Math.max(50, ...times)} ms, ${slowCount} over 100 ms`);
    if (process.env.SCREENSHOT_DIRECTORY)
      await page.screenshot({ path: `${process.env.SCREENSHOT_DIRECTORY}/${name}.png` });
  };
  await page.goto(`${cluster.gateways[0]}/#token=${cluster.token}`);
  await printTasks("Loading");
  for (const hash of ["#/wall?cameras=0,1", "#/map", "#/map?spot=40.2,-121.8", "#/overview"]) {
    await page.evaluate((next) => void (location.hash = next), hash);
    await printTasks(hash.replace(/[#/]|=.*/g, ""));
  }
} finally {
  await browser.close();
  server.close();
  await cluster.stop();
}
