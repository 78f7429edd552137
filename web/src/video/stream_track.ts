import type { MediaEvent, StreamEvent } from "../stream/cursor";
import { Decoder } from "./decoder";
import { FrameSequencer, type SequencedFrame } from "./frame_sequencer";
import { TICKS_PER_MS } from "./frames";
import type { Cause } from "./picture_status";

export const MAX_PLAYOUT_DELAY_MS = 1400;
/** Playback runs this much faster than real time while media arrives earlier than the playout delay requires. */
const BLOCK_DELAY_DECAY = 0.05;
/** Early frames are late mostly behind a keyframe, and a delay that outlasted it would be the picture's whole age. */
const EARLY_FRAME_DELAY_DECAY = 1;
/** A decoder that is further behind skips to the newest keyframe. */
const MAX_BACKLOG_MS = 300;
const MAX_QUEUED_FRAME_COUNT = 2000;
/** A gap that is this much longer by the page's clock than by the video's own times holds a step of that clock. */
const MIN_CLOCK_STEP_MS = 1000;

export interface Gap {
  /** The latest one. */
  cause: Cause;
  /** When `cause` took effect, and how long each earlier one lasted. */
  causeTimeMs: number;
  causeDurationsMs: Map<Cause, number>;
  /** The capture time of the last frame before it. */
  beginTimeMs: number;
  /** The capture time of the first frame after it; Infinity until that has arrived. */
  endTimeMs: number;
}

/** The cause that covers most of a gap that has ended. A route that has just recovered looks congested, for example. */
export function findMainCause({ cause, causeTimeMs, causeDurationsMs, endTimeMs }: Gap): Cause {
  const durationsMs = new Map(causeDurationsMs).set(
    cause,
    (causeDurationsMs.get(cause) ?? 0) + endTimeMs - causeTimeMs,
  );
  return [...durationsMs].reduce((longest, entry) => (entry[1] > longest[1] ? entry : longest))[0];
}

export interface TrackListener {
  /** Must close `picture`. */
  handlePicture(track: StreamTrack, picture: VideoFrame): void;
  /** Whether decoding must wait, for other tiles' sake. */
  mustWait(): boolean;
  /** The connection or the computer has dropped video. */
  handleOverload(cause: Cause): void;
}

/**
 * Decodes one live stream. Media arrives in bursts, so encoded frames wait in a queue until their capture time plus a
 * playout delay. A picture's timestamp is its earliest possible capture time, so its displayed age is an upper bound.
 */
export class StreamTrack {
  readonly decoder: Decoder;
  /** The latest gap. */
  gap: Gap | null = null;
  hasLiveMedia = false;
  firstDecodeTimeMs: number | null = null;
  /** The capture times of the first and the latest frame that can be shown since the latest gap. */
  runBeginTimeMs = Infinity;
  newestTimeMs = -Infinity;
  /** From newestTimeMs to that frame's arrival. */
  transitMs = 0;
  frameIntervalMs = 0;
  private readonly sequencer = new FrameSequencer();
  private queue: SequencedFrame[] = [];
  private playoutDelayMs = 0;
  private hiddenUntilMs = -Infinity;
  /** The date and the source's time of the last frame before the latest gap, or of the newest frame since. */
  private newestVideoTimes: { utcMs: number; sourceMs: number } | null = null;

  constructor(
    private readonly listener: TrackListener,
    private readonly getNowMs: () => number,
  ) {
    this.decoder = new Decoder(this.handlePicture, this.feedDecoder);
  }

  get isWaitingForKeyframe(): boolean {
    return this.sequencer.isBlocked;
  }

  /** Call feedDecoder() afterwards. */
  handleEvent(event: StreamEvent): void {
    if (event.type === "stall") return;
    if (event.type !== "missing") this.acceptMedia(event);
    // The blocks before a subscription's first are no gap.
    else if (event.first > 0n) this.openGap(event.cause);
  }

  /** Returns the open gap, which keeps its cause, or else a new one. */
  openGap(cause: Cause): Gap {
    if (this.gap?.endTimeMs !== Infinity) {
      const beginTimeMs = this.newestTimeMs > -Infinity ? this.newestTimeMs : this.getNowMs();
      this.gap = { cause, causeTimeMs: beginTimeMs, causeDurationsMs: new Map(), beginTimeMs, endTimeMs: Infinity };
      this.runBeginTimeMs = Infinity;
    }
    return this.gap;
  }

  /** Opens a gap, or changes the cause of the open one. */
  setGapCause(cause: Cause): void {
    const gap = this.openGap(cause);
    if (gap.cause === cause) return;
    const durationMs = (gap.causeDurationsMs.get(gap.cause) ?? 0) + this.getNowMs() - gap.causeTimeMs;
    gap.causeDurationsMs.set(gap.cause, durationMs);
    Object.assign(gap, { cause, causeTimeMs: this.getNowMs() });
  }

  readonly feedDecoder = (): void => {
    const playoutTimeMs = this.getNowMs() - this.playoutDelayMs;
    for (let frame; (frame = this.queue[0]) && !this.decoder.isBusy;) {
      if ((frame.decodeTimeMs > playoutTimeMs && !frame.isHidden) || this.listener.mustWait()) return;
      this.queue.shift();
      this.firstDecodeTimeMs ??= this.getNowMs();
      if (frame.isHidden) this.hiddenUntilMs = Math.max(this.hiddenUntilMs, frame.presentationTimeMs);
      this.decoder.decodeFrame(frame);
    }
  };

  private acceptMedia(event: MediaEvent): void {
    const isLive = event.type === "live" || event.type === "earlyFrame";
    this.hasLiveMedia ||= isLive;
    this.frameIntervalMs = event.block.durationMs / Math.max(event.block.frameCount, 1);
    const frames = this.sequencer.acceptMedia(event);
    this.decoder.measureReordering(frames);
    if (frames[0]?.isKeyframe) this.dropBacklog(frames[0]);
    this.queue.push(...frames);
    if (this.queue.length > MAX_QUEUED_FRAME_COUNT) {
      this.queue = [];
      this.sequencer.requireKeyframe();
      this.openGap("slow_computer");
      return;
    }
    const shown = frames.filter((frame) => !frame.isHidden);
    const [first, last] = [shown[0], shown.at(-1)];
    if (first && last) {
      if (isLive) this.updatePlayoutDelay(event, first, last);
      this.newestTimeMs = last.decodeTimeMs;
      this.transitMs = this.getNowMs() - last.decodeTimeMs;
      // A recovered block may close only one of several holes.
      if (this.sequencer.isBlocked) return;
      const getVideoTimes = (frame: SequencedFrame): { utcMs: number; sourceMs: number } => ({
        utcMs: event.block.captureUtcMs + frame.decodeTimeMs - event.captureTimeMs,
        sourceMs: frame.presentationTicks / TICKS_PER_MS,
      });
      if (this.gap?.endTimeMs === Infinity) this.closeGap(this.gap, first.decodeTimeMs, getVideoTimes(first));
      this.newestVideoTimes = getVideoTimes(last);
      this.runBeginTimeMs = Math.min(this.runBeginTimeMs, first.decodeTimeMs);
    }
  }

  /** The date steps with the gateways' clocks, and the source's time with a restart, so the longer interval counts. */
  private closeGap(gap: Gap, endTimeMs: number, { utcMs, sourceMs }: { utcMs: number; sourceMs: number }): void {
    gap.endTimeMs = endTimeMs;
    const previous = this.newestVideoTimes;
    const durationMs = previous ? Math.max(utcMs - previous.utcMs, sourceMs - previous.sourceMs) : Infinity;
    if (durationMs >= 0 && endTimeMs - gap.beginTimeMs > durationMs + MIN_CLOCK_STEP_MS) {
      gap.beginTimeMs = endTimeMs - durationMs;
    }
  }

  private dropBacklog(keyframe: SequencedFrame): void {
    const backlogMs = this.getNowMs() - this.playoutDelayMs - (this.queue[0]?.decodeTimeMs ?? Infinity);
    if (backlogMs <= MAX_BACKLOG_MS) return;
    // A decoder that still works through the cached GOP is not too slow.
    if (this.getNowMs() - (this.firstDecodeTimeMs ?? Infinity) > MAX_PLAYOUT_DELAY_MS * 2) {
      this.listener.handleOverload("slow_computer");
    }
    this.queue = [];
    keyframe.followsGap = true;
  }

  private updatePlayoutDelay(event: MediaEvent, first: SequencedFrame, last: SequencedFrame): void {
    const decay = event.type === "earlyFrame" ? EARLY_FRAME_DELAY_DECAY : BLOCK_DELAY_DECAY;
    const decayedMs = this.playoutDelayMs - decay * Math.max(last.decodeTimeMs - this.newestTimeMs, 0);
    this.playoutDelayMs = Math.min(Math.max(decayedMs, this.getNowMs() - first.decodeTimeMs), MAX_PLAYOUT_DELAY_MS);
  }

  private readonly handlePicture = (picture: VideoFrame): void => {
    // The tolerance covers the rounding of a picture's timestamp.
    if (picture.timestamp / 1000 <= this.hiddenUntilMs + 0.01) picture.close();
    else this.listener.handlePicture(this, picture);
  };
}
