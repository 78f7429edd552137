import type { MediaEvent, StreamEvent } from "../stream/cursor";
import { NO_OPTIONS, type StreamKind, type WireCause } from "../stream/messages";
import type { Subscription, ViewerClient } from "../stream/viewer_client";
import { Decoder, type DecoderProblem } from "./decoder";
import { type Frame, parseFrames } from "./frames";
import type { PictureStatus } from "./picture_status";
import type { Surface } from "./surface";

const COMMON_OPTIONS = { ...NO_OPTIONS, isKeyframesOnly: true, isRecording: true };
const OPTIONS = {
  main: { ...COMMON_OPTIONS, hasMainStream: true },
  substream: { ...COMMON_OPTIONS, hasSubstream: true },
};
/** No block has this ID or a later one, so such a subscription delivers only stall notices. */
const NO_BLOCKS = 2n ** 64n - 1n;
/** Bounds the bandwidth and decoding of an overview, however many thumbnails are visible. */
const MAX_REFRESHES_PER_S = 40;
const MIN_REFRESH_INTERVAL_MS = 2000;
/** Requests that await a keyframe or the decoder. A slow link or computer thus lowers the rate and queues nothing. */
const MAX_PENDING_COUNT = 6;
/** Each keyframe takes several round trips between threads, which these overlap. */
const DECODER_COUNT = 6;
/** A request that takes longer is waiting for the camera's next keyframe, and no longer counts as pending. */
const PENDING_TIMEOUT_MS = 500;
/** In overload, a camera still delivers a keyframe every 10 s. */
const MAX_KEYFRAME_AGE_MS = 15_000;
/** A keyframe's presentation time exceeds its capture time by at most this. */
const MAX_REORDER_MS = 300;
/** A status stays on display for this long, and up to one call of poll() longer. */
export const THUMBNAIL_LABEL_INTERVAL_MS = 1000;
/** Keeps a displayed age an upper bound until it is replaced. */
const AGE_MARGIN_MS = THUMBNAIL_LABEL_INTERVAL_MS + 100;

export class Thumbnail {
  stream: StreamKind = "main";
  subscription: Subscription | null = null;
  nextBlock = 0n;
  requestTimeMs = -Infinity;
  isRequested = false;
  /** Outlasts the subscription that reported it, until a keyframe proves otherwise. */
  stallCause: WireCause | null = null;
  problem: DecoderProblem | null = null;
  hasFailed = false;

  constructor(
    readonly camera: number,
    readonly surface: Surface,
    readonly handleStatus: (status: PictureStatus) => void,
  ) {}
}

interface DecodeWorker {
  decoder: Decoder;
  /** The owner of the keyframe that is being decoded. */
  thumbnail: Thumbnail | null;
}

/**
 * Refreshes any number of thumbnails in turn, with a few decoders. Between its turns a thumbnail subscribes to stall
 * notices only, since every keyframe of 400 cameras would take about 150 Mbit/s.
 */
export class ThumbnailPoller {
  private readonly thumbnails = new Set<Thumbnail>();
  private readonly decodeQueue: { thumbnail: Thumbnail; keyframe: Frame }[] = [];
  private readonly workers = Array.from({ length: DECODER_COUNT }, () => this.createWorker());

  constructor(
    private readonly client: ViewerClient,
    private readonly getNowMs: () => number,
  ) {}

  get refreshIntervalMs(): number {
    return Math.max(MIN_REFRESH_INTERVAL_MS, (1000 * this.thumbnails.size) / MAX_REFRESHES_PER_S);
  }

  addThumbnail(camera: number, surface: Surface, handleStatus: Thumbnail["handleStatus"]): Thumbnail {
    const thumbnail = new Thumbnail(camera, surface, handleStatus);
    this.thumbnails.add(thumbnail);
    return thumbnail;
  }

  /** Keeps the picture and any stall: a camera that has just died is briefly reported to have only its substream. */
  setStream(thumbnail: Thumbnail, stream: StreamKind): void {
    if (thumbnail.stream === stream) return;
    thumbnail.stallCause = thumbnail.subscription?.cursors[thumbnail.stream].stallCause ?? thumbnail.stallCause;
    Object.assign(thumbnail, { stream, nextBlock: 0n });
    if (thumbnail.subscription) this.requestKeyframe(this.getNowMs(), thumbnail);
  }

  removeThumbnail(thumbnail: Thumbnail): void {
    this.thumbnails.delete(thumbnail);
    if (thumbnail.subscription) this.client.unsubscribe(thumbnail.subscription);
    thumbnail.surface.close();
    if (this.thumbnails.size === 0) for (const { decoder } of this.workers) decoder.close();
  }

  /** Call ten times a second. Reporting all statuses at once lets the page repaint them together. */
  poll(): void {
    this.requestDueKeyframes();
    for (const thumbnail of this.thumbnails) thumbnail.handleStatus(this.getStatus(thumbnail));
  }

  private requestDueKeyframes(): void {
    const nowMs = this.getNowMs();
    const due: Thumbnail[] = [];
    let pendingCount = this.decodeQueue.length;
    for (const thumbnail of this.thumbnails) {
      const elapsedMs = nowMs - thumbnail.requestTimeMs;
      const stallCause = thumbnail.subscription?.cursors[thumbnail.stream].stallCause ?? null;
      thumbnail.stallCause = stallCause ?? thumbnail.stallCause;
      if (thumbnail.isRequested) pendingCount += Number(elapsedMs < PENDING_TIMEOUT_MS && !stallCause);
      // Only a keyframe can show that a stall has ended.
      else if (stallCause) this.requestKeyframe(nowMs, thumbnail);
      else if (elapsedMs >= this.refreshIntervalMs) due.push(thumbnail);
    }
    due.sort((left, right) => left.requestTimeMs - right.requestTimeMs || 0);
    for (const thumbnail of due.slice(0, Math.max(0, MAX_PENDING_COUNT - pendingCount))) {
      this.requestKeyframe(nowMs, thumbnail);
    }
  }

  private getStatus(thumbnail: Thumbnail): PictureStatus {
    const { pictureTimeMs } = thumbnail.surface;
    const ageMs = pictureTimeMs === null ? null : Math.max(0, this.getNowMs() - pictureTimeMs) + AGE_MARGIN_MS;
    const stallCause = this.client.state === "disconnected" ? "gateway_failover" : thumbnail.stallCause;
    if (stallCause) return { state: "stalled", cause: stallCause, ageMs };
    if (thumbnail.problem) return { state: "unsupported", problem: thumbnail.problem, ageMs: null };
    if (thumbnail.hasFailed) return { state: "gap", cause: "decode_error", ageMs };
    if (ageMs === null) return { state: "starting", ageMs };
    if (ageMs <= this.refreshIntervalMs + MAX_KEYFRAME_AGE_MS + AGE_MARGIN_MS) return { state: "still", ageMs };
    // A thumbnail that is still waiting for its turn is not the camera's fault.
    return thumbnail.isRequested
      ? { state: "waiting_for_keyframe", ageMs }
      : { state: "gap", cause: "slow_refresh", ageMs };
  }

  private requestKeyframe(nowMs: number, thumbnail: Thumbnail): void {
    thumbnail.isRequested = true;
    thumbnail.requestTimeMs = nowMs;
    const handleEvent = (event: StreamEvent): void => {
      if ("block" in event) this.handleBlock(thumbnail, event);
    };
    thumbnail.subscription = this.client.subscribe(
      thumbnail.camera,
      OPTIONS[thumbnail.stream],
      handleEvent,
      thumbnail.nextBlock,
    );
  }

  private handleBlock(thumbnail: Thumbnail, { type, block, captureTimeMs }: MediaEvent): void {
    if (type !== "priming") thumbnail.stallCause = null;
    thumbnail.nextBlock = block.id + 1n;
    // A stalled camera's subscription stays open for the keyframe that ends the stall.
    if (!thumbnail.stallCause) {
      thumbnail.isRequested = false;
      thumbnail.subscription = this.client.subscribe(
        thumbnail.camera,
        OPTIONS[thumbnail.stream],
        () => undefined,
        NO_BLOCKS,
      );
    }
    const keyframe = parseFrames(block.media, captureTimeMs)?.[0];
    // The other stream's cached keyframe may be older than the picture.
    if (!keyframe || captureTimeMs < (thumbnail.surface.pictureTimeMs ?? -Infinity) - MAX_REORDER_MS) return;
    this.decodeQueue.push({ thumbnail, keyframe });
    const worker = this.workers.find((candidate) => !candidate.thumbnail);
    if (worker) void this.decodeKeyframes(worker);
  }

  private async decodeKeyframes(worker: DecodeWorker): Promise<void> {
    for (let entry; (entry = this.decodeQueue.shift()); worker.thumbnail = null) {
      if (!this.thumbnails.has(entry.thumbnail)) continue;
      worker.thumbnail = entry.thumbnail;
      worker.decoder.decodeFrame(entry.keyframe);
      await worker.decoder.flush();
      entry.thumbnail.problem = worker.decoder.problem;
      entry.thumbnail.hasFailed = worker.decoder.hasFailed;
      this.requestDueKeyframes();
    }
  }

  private createWorker(): DecodeWorker {
    const handlePicture = (picture: VideoFrame): void => {
      if (worker.thumbnail && this.thumbnails.has(worker.thumbnail)) {
        worker.thumbnail.surface.offerPicture(picture);
        worker.thumbnail.surface.paint();
      } else {
        picture.close();
      }
    };
    const worker: DecodeWorker = { decoder: new Decoder(handlePicture), thumbnail: null };
    return worker;
  }
}
