// Usage: npm run bench:incidents
// Measures alarms, links and the console with a state's sites and 50 incidents, against the demo in headless Chromium.
import { appendFileSync, readFileSync } from "node:fs";
import { Agent, request } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { launchChromium } from "../tests/support/browser";
import { Cluster, waitUntil } from "../tests/support/cluster";
import { postDetection, postJson } from "../tests/support/incidents";
import { printDistribution } from "./distribution";

const [REAL_CAMERA_COUNT, CAMERA_COUNT, RELAY_COUNT, INCIDENT_COUNT] = [6, 2500, 6000, 50];
const REAL_RELAY_COUNT = 128;
const LOAD_DURATION_MS = 10_000;

const cluster = new Cluster();
await cluster.start("demo", "--no-browser", "--no-detector", "--cameras", String(REAL_CAMERA_COUNT));
const browser = await launchChromium();

const listRange = (begin: number, end: number): number[] =>
  Array.from({ length: end - begin }, (_, index) => begin + index);
const getGridPosition = (index: number): { latitude_deg: number; longitude_deg: number } => ({
  latitude_deg: 43 + 2 * ((index * 0.618034) % 1),
  longitude_deg: -123 + 3 * ((index * 0.754878) % 1),
});

/** The gateways get the sites. The console is also told that their cameras are live, over routes of 12 relays. */
async function addSites(page: Page): Promise<void> {
  const nodes = [
    ...listRange(REAL_CAMERA_COUNT, CAMERA_COUNT).map((id) => `camera:${id}`),
    ...listRange(REAL_RELAY_COUNT, RELAY_COUNT).map((id) => `relay:${id}`),
  ];
  const tables = nodes.map((node, index) => {
    const { latitude_deg, longitude_deg } = getGridPosition(index);
    const view = node.startsWith("camera") ? `bearing_deg = ${(index * 137) % 360}\nfield_of_view_deg = 60\n` : "";
    return `\n[[site]]\nnode = "${node}"\nlatitude = ${latitude_deg}\nlongitude = ${longitude_deg}\n${view}`;
  });
  for (const index of cluster.gateways.keys()) {
    appendFileSync(cluster.getConfigPath(`gateway:${index}`), tables.join(""));
    process.kill(cluster.findProcessId(`gateway:${index}`), "SIGHUP");
  }
  await waitUntil("the sites are loaded", async () => (await cluster.callApi("sites")).sites.length > RELAY_COUNT);
  const { cameras } = await cluster.callApi("cameras");
  const added = listRange(REAL_CAMERA_COUNT, CAMERA_COUNT).map((id) => ({
    ...cameras[0],
    id,
    name: `Tower ${id}`,
    steering: null,
  }));
  const body = JSON.stringify({ cameras: [...cameras, ...added] });
  await page.route("**/api/v1/cameras", (route) => route.fulfill({ body }));
}

/** It polls more often than Playwright does. */
const waitForElement = (page: Page, selector: string): Promise<number> =>
  waitUntil(selector, () => page.locator(selector).count());

/** Until the frame that shows `selector` has been painted. */
function measureNavigation(page: Page, hash: string, selector: string): Promise<number> {
  return page.evaluate(
    async ([hash, selector]) => {
      const startTimeMs = performance.now();
      location.hash = hash;
      while (!document.querySelector(selector)) await new Promise(requestAnimationFrame);
      await new Promise(requestAnimationFrame);
      return performance.now() - startTimeMs;
    },
    [hash, selector] as const,
  );
}

async function measureViews(page: Page, title: string, ids: string[]): Promise<void> {
  const views: Record<string, (index: number) => [string, string]> = {
    wall: () => ["#/wall?cameras=0,1,2,3", ".wall"],
    list: () => ["#/incidents", ".incident-settings"],
    ...(ids.length > 0 && { incident: (index) => [`#/incidents/${ids[index]}`, ".incident-log li"] }),
    map: () => ["#/map", ".map canvas"],
  };
  for (const [name, getView] of Object.entries(views)) {
    const times: number[] = [];
    for (let index = 0; index < 10; ++index) {
      await measureNavigation(page, "#/camera/1", ".player");
      times.push(await measureNavigation(page, ...getView(index)));
    }
    printDistribution(`${title}, opening the ${name}, ms`, times);
    const delays = await page.evaluate(async () => {
      const samples: number[] = [];
      for (const endTimeMs = performance.now() + 10_000; performance.now() < endTimeMs;) {
        const startTimeMs = performance.now();
        await new Promise((resolve) => setTimeout(resolve, 20));
        samples.push(performance.now() - startTimeMs - 20);
      }
      return samples;
    });
    printDistribution(`${title}, input delay on the ${name}, ms`, delays);
  }
}

/** The detector posts to one gateway, and the console uses the other. */
async function measureAlarms(page: Page): Promise<void> {
  const [barTimes, clipTimes]: [number[], number[]] = [[], []];
  await measureNavigation(page, "#/wall?cameras=0,1,2,3", ".wall");
  for (let index = 0; index < 30; ++index) {
    await sleep(500 * Math.random());
    const startTimeMs = performance.now();
    const pose = { bearing_deg: 12 * index, tilt_deg: 0, field_of_view_deg: 60 };
    const { incident } = await postDetection(cluster, index % REAL_CAMERA_COUNT, 0.5, { pose, simulated: true });
    await waitForElement(page, ".alarm-bar");
    barTimes.push(performance.now() - startTimeMs);
    await waitForElement(page, ".alarm-bar [data-clip-time]");
    clipTimes.push(performance.now() - startTimeMs);
    await postJson(cluster, `incidents/${incident}/changes`, { state: "dismissed" });
    await page.waitForSelector(".alarm-bar", { state: "detached" });
  }
  printDistribution("From posting a detection to the alarm, ms", barTimes);
  printDistribution("From posting a detection to its picture, ms", clipTimes);
}

async function measureLink(path: string): Promise<void> {
  const times: number[] = [];
  for (let index = 0; index < 10; ++index) {
    const page = await browser.newPage();
    const rate = 300_000 / 8;
    const conditions = { offline: false, latency: 200, downloadThroughput: rate, uploadThroughput: rate };
    await (await page.context().newCDPSession(page)).send("Network.emulateNetworkConditions", conditions);
    const startTimeMs = performance.now();
    await page.goto(cluster.gateways[0] + path, { waitUntil: "commit" });
    await waitForElement(page, "[data-picture-time]:not([data-picture-time=''])");
    times.push(performance.now() - startTimeMs);
    await page.close();
  }
  printDistribution("A link's first picture at 300 kbit/s and 200 ms, ms", times);
}

/** Sends requests on 32 connections as fast as they are answered, while `page` watches four cameras. */
async function measureLoad(
  page: Page,
  title: string,
  makeRequest?: (index: number) => [path: string, body?: object],
): Promise<void> {
  const readCpuMs = (): number => {
    const fields = readFileSync(`/proc/${cluster.findProcessId("gateway:0")}/stat`, "utf8").split(" ");
    return 10 * (Number(fields[13]) + Number(fields[14]));
  };
  const agent = new Agent({ keepAlive: true });
  const statusCounts: Record<number, number> = {};
  const [startCpuMs, endTimeMs] = [readCpuMs(), performance.now() + LOAD_DURATION_MS];
  let count = 0;
  const sendRequests = async (): Promise<void> => {
    while (makeRequest && performance.now() < endTimeMs) {
      const [path, body] = makeRequest(count++);
      const options = {
        agent,
        method: body ? "POST" : "GET",
        headers: body && { Authorization: `Bearer ${cluster.token}` },
      };
      const status = await new Promise<number>((resolve) =>
        request(`${cluster.gateways[0]}/api/v1/${path}`, options, (reply) =>
          reply.resume().on("end", () => resolve(reply.statusCode!)),
        ).end(body && JSON.stringify(body)),
      );
      statusCounts[status] = (statusCounts[status] ?? 0) + 1;
    }
  };
  const senders = Promise.all(listRange(0, 32).map(sendRequests));
  const ages: number[] = [];
  while (performance.now() < endTimeMs) {
    await sleep(200);
    ages.push(
      ...(await page.$$eval(".wall .age", (labels) => labels.map((label) => 1000 * parseFloat(label.textContent!)))),
    );
  }
  await senders;
  agent.destroy();
  console.log(
    `${title}: responses ${JSON.stringify(statusCounts)}, ${readCpuMs() - startCpuMs} ms of the gateway's CPU`,
  );
  printDistribution(`${title}, age of live pictures, ms`, ages);
}

try {
  const page = await browser.newPage({ viewport: { width: 1920, height: 1080 } });
  await addSites(page);
  await page.goto(`${cluster.gateways[1]}/#token=${cluster.token}`);
  await page.waitForSelector(`text=${CAMERA_COUNT} cameras live`);
  await measureViews(page, "No incidents", []);
  const ids: string[] = [];
  for (let index = 0; index < INCIDENT_COUNT; ++index) {
    const cameras = [index % REAL_CAMERA_COUNT, ...listRange(10 * index + 10, 10 * index + 13)];
    const { id } = await postJson(cluster, "incidents", {
      name: `Fire ${index}`,
      position: getGridPosition(index + 0.5),
      cameras,
    });
    for (let note = 0; note < 40; ++note) await postJson(cluster, `incidents/${id}/changes`, { note: `Note ${note}` });
    ids.push(id);
  }
  await measureViews(page, `${INCIDENT_COUNT} incidents`, ids);
  await measureAlarms(page);
  const { path, token } = await postJson(cluster, "links", { name: "Crew", incident: ids[0], notes: true });
  await measureLink(path);

  await page.goto(`${cluster.gateways[0]}/#token=${cluster.token}`);
  await page.waitForSelector(".header");
  await measureNavigation(page, "#/wall?cameras=0,1,2,3", ".wall [data-state=live]");
  await sleep(3000);
  const makeDetection = (index: number): [string, object] => {
    const left = 0.9 * Math.random();
    const box = { left, top: 0.4, right: left + 0.02, bottom: 0.5 };
    return ["detections", { camera: index % CAMERA_COUNT, time: new Date().toISOString(), box, score: 0.5 }];
  };
  for (let round = 0; round < 3; ++round) {
    await measureLoad(page, "No load");
    await measureLoad(page, "A crowd", (index) => [`shared/${token}${index % 2 ? "" : "/picture.jpg"}`]);
    await measureLoad(page, "A flood of detections", makeDetection);
  }
} finally {
  await browser.close();
  await cluster.stop();
}
