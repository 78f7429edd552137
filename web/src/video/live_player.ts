import { LIVE_DEADLINE_MS, type StreamCursor, type Verdict } from "../stream/cursor";
import type { StreamBlock } from "../stream/messages";
import type { ViewerClient } from "../stream/viewer_client";
import { Decoder } from "./decoder";
import { type Frame, KeyframeFilter } from "./frames";
import type { Cause, PictureStatus } from "./picture_status";
import type { Surface } from "./surface";

/** Leaves time to replace the label before LIVE_DEADLINE_MS. */
const MAX_LIVE_AGE_MS = LIVE_DEADLINE_MS - 100;
const MAX_PLAYOUT_DELAY_MS = 1400;
/** Playback runs this much faster than real time while blocks arrive earlier than the playout delay requires. */
const PLAYOUT_DELAY_DECAY = 0.05;
/** A decoder that is further behind skips to the newest keyframe. */
const MAX_BACKLOG_MS = 300;
const MAX_QUEUED_FRAME_COUNT = 2000;
/** A short gap stays on the tile for this long after its end. */
const RECENT_GAP_DISPLAY_MS = 15_000;
/** A tile is new for this long. Its cached GOP waits until the new tiles show their keyframes, or until then. */
const FIRST_PICTURE_TIMEOUT_MS = 400;
/** A decoder that outputs nothing for this long reorders frames, and needs more than the keyframe. */
const KEYFRAME_OUTPUT_TIMEOUT_MS = 60;

/** The open players of each page, which compete for its processors. */
const playersByClient = new WeakMap<ViewerClient, Set<LivePlayer>>();

interface Gap {
  cause: Cause;
  /** The end of the last admitted block. */
  beginTimeMs: number;
  /** The capture time of the keyframe that ends the gap. */
  endTimeMs: number;
}

/**
 * Plays one camera live. Blocks arrive in bursts, so encoded frames wait in a queue until their capture time plus a
 * playout delay. A picture's timestamp is its earliest possible capture time, so its displayed age is an upper bound.
 */
export class LivePlayer {
  private readonly cursor: StreamCursor;
  private readonly decoder: Decoder;
  private readonly filter = new KeyframeFilter();
  private readonly players: Set<LivePlayer>;
  private queue: Frame[] = [];
  private playoutDelayMs = 0;
  private admittedEndTimeMs: number | null = null;
  private hasLiveBlock = false;
  private firstDecodeTimeMs: number | null = null;
  private hasDecodedPicture = false;
  private isWaitingForKeyframe = false;
  private gap: Gap | null = null;

  constructor(
    private readonly client: ViewerClient,
    camera: number,
    private readonly surface: Surface,
    private readonly getNowMs: () => number,
  ) {
    this.decoder = new Decoder(this.handlePicture, this.feedDecoder);
    this.cursor = client.subscribe(camera, { isKeyframesOnly: false, isRecording: false }, this.handleBlock);
    this.players = (playersByClient.get(client) ?? new Set<LivePlayer>()).add(this);
    playersByClient.set(client, this.players);
  }

  /** Call once per animation frame. */
  renderFrame(): PictureStatus {
    this.feedDecoder();
    this.surface.paint();
    const stallCause = this.client.findStallCause(this.cursor);
    // A stall lasts until a newer picture is painted, not only until a block arrives.
    if (stallCause) this.openGap(stallCause).cause = stallCause;
    return this.getStatus(stallCause);
  }

  close(): void {
    this.players.delete(this);
    this.client.unsubscribe(this.cursor);
    this.decoder.close();
    this.surface.close();
  }

  private readonly handleBlock = ({ block, earliestCaptureTimeMs }: StreamBlock, verdict: Verdict): void => {
    const nowMs = this.getNowMs();
    if (verdict.gapCause) this.openGap(verdict.gapCause);
    if (verdict.delivery === "live") this.hasLiveBlock = true;
    if (verdict.delivery === "late") {
      if (this.gap && verdict.gapCause) this.gap.cause = verdict.gapCause;
      this.filter.reset();
      return;
    }
    const isBacklogged = nowMs - this.playoutDelayMs - (this.queue[0]?.decodeTimeMs ?? nowMs) > MAX_BACKLOG_MS;
    if ((isBacklogged && block.isKeyframe) || this.queue.length > MAX_QUEUED_FRAME_COUNT) {
      this.queue = [];
      this.filter.reset();
      if (!block.isKeyframe) this.openGap("slow_computer");
    }
    const frames = this.filter.admitBlock(block, earliestCaptureTimeMs);
    this.isWaitingForKeyframe = !frames;
    if (!frames) return;
    if (this.gap?.endTimeMs === Infinity) this.gap.endTimeMs = earliestCaptureTimeMs;
    this.admittedEndTimeMs = earliestCaptureTimeMs + block.durationMs;
    if (verdict.delivery === "live") {
      const decayedMs = this.playoutDelayMs - block.durationMs * PLAYOUT_DELAY_DECAY;
      this.playoutDelayMs = Math.min(Math.max(decayedMs, nowMs - earliestCaptureTimeMs), MAX_PLAYOUT_DELAY_MS);
    }
    this.queue.push(...frames);
    this.feedDecoder();
  };

  /** Returns the open gap, which keeps its cause, or else a new one. */
  private openGap(cause: Cause): Gap {
    if (this.gap?.endTimeMs !== Infinity) {
      this.gap = { cause, beginTimeMs: this.admittedEndTimeMs ?? this.getNowMs(), endTimeMs: Infinity };
    }
    return this.gap;
  }

  private readonly feedDecoder = (): void => {
    const playoutTimeMs = this.getNowMs() - this.playoutDelayMs;
    for (let frame; (frame = this.queue[0]) && frame.decodeTimeMs <= playoutTimeMs && !this.decoder.isBusy;) {
      if (this.mustWaitForFirstPictures()) return;
      this.queue.shift();
      this.firstDecodeTimeMs ??= this.getNowMs();
      this.decoder.decodeFrame(frame);
    }
  };

  private readonly handlePicture = (picture: VideoFrame): void => {
    this.hasDecodedPicture = true;
    this.surface.offerPicture(picture);
  };

  private mustWaitForFirstPictures(): boolean {
    const nowMs = this.getNowMs();
    const isNew = ({ cursor }: LivePlayer): boolean => nowMs - cursor.subscribeTimeMs < FIRST_PICTURE_TIMEOUT_MS;
    if (!isNew(this) || this.firstDecodeTimeMs === null) return false;
    if (!this.hasDecodedPicture && nowMs - this.firstDecodeTimeMs >= KEYFRAME_OUTPUT_TIMEOUT_MS) return false;
    return [...this.players].some(
      (player) => isNew(player) && player.surface.pictureTimeMs === null && !player.cursor.stallCause,
    );
  }

  private getStatus(stallCause: Cause | null): PictureStatus {
    const { gap, decoder } = this;
    const nowMs = this.getNowMs();
    const pictureTimeMs = this.surface.pictureTimeMs;
    const ageMs = pictureTimeMs === null ? null : Math.max(0, nowMs - pictureTimeMs);
    if (stallCause) return { state: "stalled", cause: stallCause, ageMs };
    if (decoder.problem) return { state: "unsupported", problem: decoder.problem, ageMs: null };
    if (decoder.hasFailed) return { state: "gap", cause: "decode_error", ageMs };
    // The tolerance covers the rounding of a picture's timestamp.
    if (gap && (pictureTimeMs ?? -Infinity) < gap.endTimeMs - 1) return { state: "gap", cause: gap.cause, ageMs };
    if (this.hasLiveBlock && this.isWaitingForKeyframe) return { state: "waiting_for_keyframe", ageMs };
    if (!this.hasLiveBlock || ageMs === null) return { state: "starting", ageMs };
    if (ageMs > MAX_LIVE_AGE_MS) return this.explainOldPicture(nowMs, ageMs);

    const durationMs = gap && nowMs - gap.endTimeMs < RECENT_GAP_DISPLAY_MS ? gap.endTimeMs - gap.beginTimeMs : 0;
    return { state: "live", ageMs, recentGap: gap && durationMs > 0 ? { cause: gap.cause, durationMs } : null };
  }

  private explainOldPicture(nowMs: number, ageMs: number): PictureStatus {
    const hasNewerVideo = nowMs - (this.admittedEndTimeMs ?? 0) < MAX_PLAYOUT_DELAY_MS;
    // Until the decoder has worked through the priming blocks, a backlog is normal.
    if (hasNewerVideo && nowMs - this.cursor.subscribeTimeMs < LIVE_DEADLINE_MS) return { state: "starting", ageMs };
    return { state: "stalled", cause: hasNewerVideo ? "slow_computer" : "slow_connection", ageMs };
  }
}
