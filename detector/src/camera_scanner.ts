import { setTimeout as sleep } from "node:timers/promises";
import { ApiError, type GatewayClient } from "./gateway_client";
import type { YoloModel } from "./yolo_model";

/** Downloads and decoding overlap with the model. */
const CONCURRENT_CAMERA_COUNT = 4;
const MAX_REPORT_INTERVAL_MS = 10_000;
const MAX_RETRY_DELAY_MS = 5000;
/** The detector counts as stopped once this many passes are missing. */
const TIMEOUT_INTERVAL_COUNT = 3;

export interface ScanOptions {
  name: string;
  intervalS: number;
  minScore: number;
  /** By class. A class without one is ignored. */
  labels: string[];
  /** It takes the cameras whose ID leaves the remainder `shardIndex`. */
  shardIndex: number;
  shardCount: number;
}

interface Camera {
  id: number;
  live: boolean;
  stall_cause: string | null;
  last_picture: string | null;
  steering: { patrol: string } | null;
}

const isRefusal = (error: unknown): boolean =>
  error instanceof ApiError && ["unauthorized", "forbidden"].includes(error.code);

/** Analyzes each camera's latest snapshot in turn. Snapshots do not count as watching. */
export class CameraScanner {
  /** Of the last pass. */
  private counts?: { analyzed_count: number; failed_count: number };
  private reportTimeMs = -Infinity;
  /** By camera. */
  private readonly scannedVisits = new Map<number, (string | undefined)[]>();
  /** By subject, so that a lasting failure is logged once. */
  private readonly failures = new Map<string, string>();

  constructor(
    private readonly client: GatewayClient,
    private readonly model: YoloModel,
    private readonly options: ScanOptions,
  ) {}

  /** Ends only by throwing, once the token is refused. */
  async run(): Promise<never> {
    const intervalMs = 1000 * this.options.intervalS;
    for (;;) {
      const startTimeMs = performance.now();
      const hasScanned = await this.tryAction("cameras", () => this.scanCameras());
      const remainingMs = startTimeMs + intervalMs - performance.now();
      this.logFailure("pace", remainingMs < 0 ? "a pass takes longer than --interval-s; see --shard" : undefined);
      await sleep(Math.max(Math.min(remainingMs, hasScanned ? Infinity : MAX_RETRY_DELAY_MS), 0));
    }
  }

  private async scanCameras(): Promise<void> {
    const { shardIndex, shardCount } = this.options;
    const { body } = await this.client.sendRequest("cameras");
    const { cameras } = JSON.parse(body.toString()) as { cameras: Camera[] };
    const own = cameras.filter(({ id }) => id % shardCount === shardIndex);
    const remaining = own.filter(({ live, stall_cause }) => live || stall_cause === "reserve").values();
    let analyzedCount = 0;
    const scanRemaining = async (): Promise<void> => {
      for (const camera of remaining) {
        if (!(await this.tryAction(`camera ${camera.id}`, () => this.scanCamera(camera)))) continue;
        ++analyzedCount;
        if (performance.now() - this.reportTimeMs > MAX_REPORT_INTERVAL_MS) await this.sendReport();
      }
    };
    await Promise.all(Array.from({ length: CONCURRENT_CAMERA_COUNT }, scanRemaining));
    this.counts = { analyzed_count: analyzedCount, failed_count: own.length - analyzedCount };
    // A detector that analyzes nothing must raise the alert, even though its process runs.
    if (analyzedCount > 0) await this.sendReport();
  }

  private async scanCamera({ id, live, last_picture: stillTime, steering }: Camera): Promise<void> {
    if (!live) return this.scanStill(id, stillTime);
    if (steering?.patrol !== "touring") return this.scanPicture(id, `snapshot.jpg?width=${this.model.input.width}`);
    // Snapshots at a fixed interval could miss the same stops in every tour.
    const { body } = await this.client.sendRequest(`cameras/${id}/patrol`);
    const { stops } = JSON.parse(body.toString()) as { stops: { visits: string[] }[] };
    const visits = stops.map((stop) => stop.visits[0]);
    for (const [index, time] of visits.entries()) {
      if (this.scannedVisits.get(id)?.includes(time)) continue;
      await this.scanPicture(id, `patrol.jpg?stop=${index}&at=${time}`).catch((error: unknown) => {
        if (!(error instanceof ApiError && error.code === "no_footage")) throw error;
      });
    }
    this.scannedVisits.set(id, visits);
  }

  /** Each still of a camera in reserve mode is analyzed once. One that the archive lacks fails, and is tried again. */
  private async scanStill(camera: number, time: string | null): Promise<void> {
    if (time === null || this.scannedVisits.get(camera)?.includes(time)) return;
    await this.scanPicture(camera, `snapshot.jpg?width=${this.model.input.width}&at=${time}`);
    this.scannedVisits.set(camera, [time]);
  }

  private async scanPicture(camera: number, path: string): Promise<void> {
    const { minScore, labels } = this.options;
    const { headers, body } = await this.client.sendRequest(`cameras/${camera}/${path}`);
    const { findings, aspectRatio } = await this.model.findObjects(body, minScore, (index) => Boolean(labels[index]));
    for (const { box, score, classIndex } of findings) {
      const label = labels[classIndex];
      const reply = await this.client.sendRequest("detections", "POST", {
        ...{ camera, box, score, label, aspect_ratio: aspectRatio },
        time: headers.get("Ridgeline-Capture-Time"),
        pose: JSON.parse(headers.get("Ridgeline-Pose") ?? "null") as unknown,
      });
      const { outcome, incident } = JSON.parse(reply.body.toString()) as Record<string, string>;
      if (outcome === "created") console.log(`camera ${camera}: ${label} ${score.toFixed(2)} is incident ${incident}`);
    }
  }

  private async sendReport(): Promise<void> {
    this.reportTimeMs = performance.now();
    const report = {
      timeout_s: TIMEOUT_INTERVAL_COUNT * this.options.intervalS + MAX_REPORT_INTERVAL_MS / 1000,
      ...this.counts,
    };
    await this.tryAction("report", () => this.client.sendRequest(`detectors/${this.options.name}`, "PUT", report));
  }

  private async tryAction(subject: string, action: () => Promise<unknown>): Promise<boolean> {
    try {
      await action();
      this.logFailure(subject, undefined);
      return true;
    } catch (error) {
      if (isRefusal(error)) throw error;
      this.logFailure(subject, (error as Error).message);
      return false;
    }
  }

  private logFailure(subject: string, message: string | undefined): void {
    if (this.failures.get(subject) !== message) console.error(`${subject}: ${message ?? "works again"}`);
    if (message === undefined) this.failures.delete(subject);
    else this.failures.set(subject, message);
  }
}
