import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { appendFileSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import type { Browser, BrowserContextOptions, Page } from "playwright-core";
import { launchChromium } from "./browser";
import { Cluster, PROGRAM, TIMEOUT_MS, waitUntil } from "./cluster";
import {
  countFramesBetween,
  FRAME_RATE,
  generatePatternVideo,
  LOOP_FRAME_COUNT,
  LOOP_MS,
  readFrameIndex,
} from "./pattern";

export const PASSWORD = "correct horse battery";

const getSupportPath = (name: string) => fileURLToPath(new URL(name, import.meta.url));

/** A browser, and a cluster of sites.csv in which camera 0 depends on relay 1. */
export class Fixture {
  readonly cluster = new Cluster();
  /** Other origins of the gateways. */
  extraOrigins: string[] = [];
  private browser?: Browser;

  constructor(private readonly device: BrowserContextOptions = { viewport: { width: 1200, height: 700 } }) {}

  async start(generateVideo: (path: string) => void = generatePatternVideo, videoName = "pattern.mp4") {
    generateVideo(join(this.cluster.directory, videoName));
    await this.startWithSources(`source = "${videoName}"`);
  }

  /** `sources` holds keys of the scenario's video table, and `events` its event tables. */
  async startWithSources(sources: string, events = "") {
    const scenarioPath = join(this.cluster.directory, "scenario.toml");
    writeFileSync(
      scenarioPath,
      `duration_s = 0
       warmup_s = 0
       topology = { layout = "file", sites_file = ${JSON.stringify(getSupportPath("sites.csv"))} }
       radio.loss = [0.02, 0.05]
       video = { ${sources}, bitrate_kbit_s = 100 }
       viewers.count = 0
       archive.quota_mib = 256
       event = [${events}]`,
    );
    await this.cluster.start("up", scenarioPath);
    this.browser = await launchChromium();
  }

  /** The demo restarts a node that was killed. Two of its six cameras see the smoke. */
  async startDemo() {
    await this.cluster.start("demo", "--no-browser", "--cameras", "6");
    this.browser = await launchChromium();
  }

  async stop() {
    await this.browser?.close();
    await this.cluster.stop();
  }

  /** Adds a user whose password is PASSWORD. */
  async addUser(name: string, role: "viewer" | "operator") {
    const hashLine = execFileSync(PROGRAM, ["hash-password"], { input: `${PASSWORD}\n`, encoding: "utf8" });
    for (const [index, origin] of this.cluster.gateways.entries()) {
      const keysPath = this.cluster.getConfigPath(`gateway:${index}`).replace("node.toml", "keys.toml");
      appendFileSync(keysPath, `\n[[user]]\nname = "${name}"\nrole = "${role}"\n${hashLine}`);
      process.kill(this.cluster.findProcessId(`gateway:${index}`), "SIGHUP");
      const request = { method: "POST", body: JSON.stringify({ name, password: PASSWORD }) };
      await waitUntil(`${origin} knows ${name}`, async () => {
        await sleep(500);
        return (await fetch(`${origin}/api/v1/session`, request)).ok;
      });
    }
  }

  /** Changes `http.gateway_urls` at the gateways `indices`. */
  async setGatewayUrls(urls: string[], indices = [...this.cluster.gateways.keys()]) {
    this.extraOrigins.push(...urls);
    for (const index of indices) {
      const origin = this.cluster.gateways[index];
      const path = this.cluster.getConfigPath(`gateway:${index}`);
      const line = `gateway_urls = ${JSON.stringify(urls)}`;
      writeFileSync(path, readFileSync(path, "utf8").replace(/gateway_urls = \[[^\]]*\]/, line));
      process.kill(this.cluster.findProcessId(`gateway:${index}`), "SIGHUP");
      await waitUntil(`${origin} lists ${urls}`, async () => {
        const { gateways } = await (await fetch(`${origin}/api/v1/gateways`)).json();
        return gateways.join() === urls.join();
      });
    }
  }

  /** Returns the start of the first `durationMs` of footage without a gap, on a whole second. */
  waitForFootage(camera: number, durationMs: number) {
    return waitUntil(`camera ${camera} has ${durationMs} ms of footage`, async () => {
      const query = `begin=${new Date(Date.now() - 3600_000).toISOString()}&end=${new Date().toISOString()}`;
      const { spans } = await this.cluster.callApi(`cameras/${camera}/timeline?${query}`);
      const span = spans?.find(
        ({ begin, end }: Record<string, string>) => Date.parse(end!) - Date.parse(begin!) > durationMs + 3000,
      );
      return span && Math.ceil(Date.parse(span.begin) / 1000 + 2) * 1000;
    });
  }

  /** Opens a page in a new profile. `test` fails if the page throws or contacts anything but the gateways. */
  async openPage(test: TestContext, prepare?: (page: Page) => Promise<unknown>) {
    const context = await this.browser!.newContext({
      ...this.device,
      timezoneId: "America/Los_Angeles",
      permissions: ["clipboard-read", "clipboard-write"],
    });
    context.setDefaultTimeout(TIMEOUT_MS);
    const page = await context.newPage();
    const problems: string[] = [];
    page.on("pageerror", (error) => problems.push(String(error.stack)));
    page.on("console", (message) => {
      if (/Content Security Policy|garbage collected/.test(message.text())) problems.push(message.text());
    });
    page.on("request", (request) => {
      if (![...this.cluster.gateways, ...this.extraOrigins].includes(new URL(request.url()).origin))
        problems.push(request.url());
    });
    test.after(async () => {
      this.cluster.resumeNodes();
      await context.close();
      assert.deepEqual(problems, []);
    });
    await page.addInitScript({ path: getSupportPath("pixel_probe.js") });
    await prepare?.(page);
    return page;
  }

  async openConsole(test: TestContext, hash: string, prepare?: (page: Page) => Promise<unknown>) {
    const page = await this.openPage(test, prepare);
    const sitesLoaded = page.waitForEvent("requestfinished", (request) => request.url().endsWith("/api/v1/sites"));
    await Promise.all([sitesLoaded, page.goto(`${this.cluster.gateways[0]}/#token=${this.cluster.token}`)]);
    await page.waitForSelector("[data-camera]");
    await page.goto(`${this.cluster.gateways[0]}/${hash}`);
    // Until the console has read the address, a selector would match the previous view.
    await waitUntil(`the console has read ${hash}`, () => page.evaluate(() => history.state !== null));
    return page;
  }
}

export async function waitForTiles(page: Page, expected: number[]) {
  const readCameras = () => page.$$eval("[data-tile]", (tiles) => tiles.map((tile) => tile.dataset.tile).join());
  await waitUntil(`the tiles are [${expected}]`, async () => (await readCameras()) === expected.join());
}

interface Sample {
  camera: number;
  state: string;
  notice?: string;
  cells: number[];
  width: number;
  labelAgeMs: number;
  labelUtcMs: number;
  pixelUtcMs: number;
}

/** Collects what pixel_probe.js has seen of one camera. */
export class PixelLog {
  readonly samples: (Sample & { frameIndex: number | null })[] = [];

  constructor(
    private readonly page: Page,
    private readonly camera: number,
  ) {}

  /** Waits until the tile has shown `frameCount` different pictures in `state` since this call, and returns them. */
  async waitForPictures(state: string, frameCount = 10, notice?: string) {
    await this.collectSamples();
    const startIndex = this.samples.length;
    return waitUntil(`camera ${this.camera} shows ${frameCount} pictures in the state ${state}`, async () => {
      await this.collectSamples();
      const matches = this.samples
        .slice(startIndex)
        .filter((sample) => sample.state === state && (!notice || sample.notice === notice));
      const frameIndices = [...new Set(matches.map((sample) => sample.frameIndex))];
      return frameIndices.length >= frameCount ? frameIndices : null;
    });
  }

  /** Waits until the latest picture satisfies `isExpected`, and returns its frame index. */
  async waitForFrameIndex(description: string, isExpected: (frameIndex: number) => boolean) {
    const sample = await waitUntil(description, async () => {
      await this.collectSamples();
      const latest = this.samples.at(-1);
      return latest && isExpected(latest.frameIndex!) ? latest : null;
    });
    return sample.frameIndex!;
  }

  assertPicturesCorrect() {
    assert.deepEqual(
      this.samples.find((sample) => sample.frameIndex === null),
      undefined,
      "a picture is garbled",
    );
  }

  /** No picture may return once a later one has been shown. */
  assertPicturesOrdered() {
    const indices = this.samples.map((sample) => sample.frameIndex!);
    const isBackward = (frameIndex: number, index: number) =>
      index > 0 && countFramesBetween(indices[index - 1]!, frameIndex) > LOOP_FRAME_COUNT - 300;
    const index = indices.findIndex(isBackward);
    assert.equal(index, -1, `frame ${indices[index]} follows frame ${indices[index - 1]}`);
  }

  /** Dates each picture by its frame index, independently of the console's clock. The fastest one counts as age 0. */
  assertLivePicturesRecent() {
    const live = this.samples.filter((sample) => sample.state === "live");
    const getOffset = (timeMs: number, frameIndex: number | null) => timeMs - (1000 * frameIndex!) / FRAME_RATE;
    const referenceMs = getOffset(live[0]!.pixelUtcMs, live[0]!.frameIndex);
    const unwrap = (offsetMs: number) => offsetMs - LOOP_MS * Math.round((offsetMs - referenceMs) / LOOP_MS);
    const minOffsetMs = Math.min(...live.map((sample) => unwrap(getOffset(sample.pixelUtcMs, sample.frameIndex))));
    const ages = live.map((sample) => unwrap(getOffset(sample.labelUtcMs, sample.frameIndex)) - minOffsetMs);
    assert.ok(Math.max(...ages) <= 2000, `a picture was labeled live at an age of at least ${Math.max(...ages)} ms`);
  }

  async collectSamples() {
    const samples: Sample[] = JSON.parse(await this.page.evaluate("JSON.stringify(pixelSamples.splice(0))"));
    for (const sample of samples) {
      if (sample.camera === this.camera) this.samples.push({ ...sample, frameIndex: readFrameIndex(sample.cells) });
    }
  }
}
