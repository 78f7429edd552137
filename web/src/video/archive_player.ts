import { type ArchiveQuery, type Block, hasEstimatedDate } from "../stream/messages";
import type { ArchivePage, ViewerClient } from "../stream/viewer_client";
import { findNextPassStart, findPassStart } from "./clock_step";
import { Decoder, type DecoderProblem } from "./decoder";
import { type Frame, KeyframeFilter } from "./frames";
import { GapProbe } from "./gap_probe";
import type { Surface } from "./surface";

/** From this speed on, only keyframes are read. */
export const MIN_TIME_LAPSE_SPEED = 10;
/** The durations below are in real time, whatever the speed. */
const TIME_LAPSE_FRAME_INTERVAL_MS = 100;
const READ_AHEAD_MS = 2000;
const GAP_DISPLAY_MS = 1200;
const RETRY_DELAY_MS = 400;
/** Limits the advance after an interval without animation frames. */
const MAX_STEP_MS = 250;
/** Longer intervals between frames count as missing footage even if no block is missing. */
const MAX_FRAME_INTERVAL_MS = 2000;
/** In time-lapse, keyframes are a GOP apart even without a gap. */
const MAX_GOP_MS = 15_000;
/** The leading pictures of an open GOP precede its keyframe by at most this, and need the GOP before it. */
const MAX_LEADING_MS = 300;
/** Covers the rounding of a picture's timestamp. */
const ROUNDING_MS = 0.01;
const TIMELINE_ROUNDING_MS = 2;
/** Less than any frame interval. */
const FRAME_STEP_MS = 1;
/** Of the pictures up to the position. Further steps back take another read. */
const MAX_PAST_TIME_COUNT = 300;
/** A block that starts this much before the end of its predecessor follows a step of the clock. */
const MIN_CLOCK_STEP_MS = 500;

export type PlaybackStatus = {
  /** A paused player that starts here shows the same picture. */
  positionUtcMs: number;
  pictureUtcMs: number | null;
  /** Too few archive nodes answered to rule out other footage. */
  isIncomplete: boolean;
  /** The camera node did not know the time when it captured the picture. */
  isDateEstimated: boolean;
} & (
  | { state: "loading" | "playing" | "ended" | "decode_error" }
  | { state: "gap"; resumeUtcMs: number }
  | { state: "unsupported"; problem: DecoderProblem }
);

export interface CurrentBlock {
  id: bigint;
  /** Its date may have been recorded before, so a link needs `id`. */
  followsClockStep: boolean;
}

interface QueuedFrame extends Frame {
  block: bigint;
  /** Where the missing footage before this frame begins. */
  gapBeginUtcMs?: number;
}

/** Plays one camera's archive from one position at one speed. A gap is announced and then skipped. */
export class ArchivePlayer {
  isPaused = false;
  private readonly decoder: Decoder;
  private readonly filter = new KeyframeFilter();
  private readonly gapProbe: GapProbe;
  private readonly isTimeLapse: boolean;
  private positionUtcMs: number;
  private queue: QueuedFrame[] = [];
  /** The presentation times, beyond the position, of the frames that the decoder holds for reordering. */
  private heldTimesUtcMs: number[] = [];
  private query: ArchiveQuery;
  private cancelRequest: (() => void) | null = null;
  private retryTimeMs = 0;
  private isAtEnd = false;
  /** Pages are read ahead, so a complete one must not vouch for the gaps before it. */
  private incompleteUntilUtcMs = -Infinity;
  private admittedEndUtcMs: number;
  /** The times of the admitted blocks whose dates are estimates. */
  private readonly estimatedSpans: { beginUtcMs: number; endUtcMs: number }[] = [];
  /** The block that continues the admitted ones; null before the first. */
  private nextBlock: bigint | null = null;
  /** Of the first block that this reading has admitted. */
  private firstBlockUtcMs = Infinity;
  /** The frame before which the decoder was last flushed. */
  private flushedFrame: QueuedFrame | null = null;
  private lastRenderTimeMs: number;
  private gapElapsedMs = 0;
  private decodedUtcMs: number | null = null;
  private restartUtcMs = -Infinity;
  /** The presentation times of the latest frames that have been read, in order. */
  private frameTimesUtcMs: number[] = [];
  /** Steps that wait for frameTimesUtcMs: back if positive, forward if negative. */
  private pendingStepCount = 0;
  private canSkipToFirstPicture = true;
  /** Of the picture before a gap in which the reading started. */
  private searchState: "not_started" | "running" | "finished" = "not_started";
  private readingNumber = 0;
  /** The first block since the clock step that precedes the position, or 0. */
  private passStartBlock = 0n;
  /** "ahead": the queue ends at a clock step. "crossing": the next block that is read sets the position. */
  private clockStepState: "none" | "ahead" | "crossing" = "none";
  private isChoosingPass = false;
  /** A probe has found nothing to play in a gap since this reading started. */
  private isGapConfirmed = false;
  private decodedBlock: bigint | null = null;
  /** The first frame that this reading gave the decoder. */
  private startFrame: Frame | null = null;
  private isStartRetry = false;

  /**
   * `surface` outlives the player, so that a seek does not blank the screen. `findFootageEnd` gives the end of the last
   * footage before a time, or null.
   */
  constructor(
    private readonly client: ViewerClient,
    private readonly camera: number,
    private readonly startUtcMs: number,
    private readonly speed: number,
    private readonly surface: Surface & { clear(): void },
    private readonly getNowMs: () => number,
    private readonly findFootageEnd: (utcMs: number) => Promise<number | null> = () => Promise.resolve(null),
  ) {
    this.isTimeLapse = speed >= MIN_TIME_LAPSE_SPEED;
    this.positionUtcMs = this.admittedEndUtcMs = startUtcMs;
    this.lastRenderTimeMs = getNowMs();
    this.decoder = new Decoder(this.handlePicture, this.feedDecoder);
    this.gapProbe = new GapProbe(client, (block) => void this.handleGapFootage(block));
    this.query = this.makeFirstQuery();
  }

  /** Call before renderFrame(). If the position's date was recorded twice, this plays the footage nearest to `block`. */
  async choosePass(block: bigint): Promise<void> {
    this.isChoosingPass = true;
    this.passStartBlock = await findPassStart(this.client, this.camera, this.positionUtcMs, block);
    this.query = this.makeFirstQuery();
    this.isChoosingPass = false;
  }

  /** Null until a frame is decoded. */
  getCurrentBlock(): CurrentBlock | null {
    return this.decodedBlock === null ? null : { id: this.decodedBlock, followsClockStep: this.passStartBlock > 0n };
  }

  /** Call once per animation frame. */
  renderFrame(): PlaybackStatus {
    const nowMs = this.getNowMs();
    if (!this.isPaused) this.advancePosition(Math.min(nowMs - this.lastRenderTimeMs, MAX_STEP_MS));
    this.lastRenderTimeMs = nowMs;
    if (!this.isPaused && this.queue.length === 0) this.crossClockStep();
    this.retryFromPreviousKeyframe();
    if (this.hasReadPosition()) {
      this.searchPreviousPicture();
      this.applyPendingSteps();
    }
    this.requestPage(nowMs);
    this.probeNextGap(nowMs);
    this.feedDecoder();
    this.surface.paint();
    return this.getStatus();
  }

  /** Moves the position to the previous picture, as soon as its time is known. */
  stepBackward(): void {
    ++this.pendingStepCount;
  }

  /** Moves the position to the next picture, as soon as its time is known. */
  stepForward(): void {
    --this.pendingStepCount;
  }

  close(): void {
    ++this.readingNumber;
    this.cancelRequest?.();
    this.gapProbe.cancel();
    this.decoder.close();
  }

  private makeFirstQuery(beginUtcMs = this.positionUtcMs): ArchiveQuery {
    return {
      camera: this.camera,
      beginUtcMs: beginUtcMs - (this.isTimeLapse ? 0 : MAX_LEADING_MS),
      endUtcMs: Date.UTC(2200, 0),
      firstBlock: this.passStartBlock,
      startsAtKeyframe: !this.isTimeLapse,
      keyframeSpacingMs: this.isTimeLapse ? this.speed * TIME_LAPSE_FRAME_INTERVAL_MS : null,
    };
  }

  private restartReading(beginUtcMs = this.positionUtcMs): void {
    this.close();
    this.restartUtcMs = this.decodedUtcMs ?? -Infinity;
    this.filter.reset();
    this.queue = [];
    this.heldTimesUtcMs = [];
    this.frameTimesUtcMs = [];
    this.searchState = "not_started";
    this.clockStepState = "none";
    this.query = this.makeFirstQuery(beginUtcMs);
    this.cancelRequest = this.nextBlock = null;
    this.firstBlockUtcMs = Infinity;
    this.admittedEndUtcMs = this.positionUtcMs;
    this.isAtEnd = this.isGapConfirmed = this.isStartRetry = false;
    this.startFrame = null;
    this.retryTimeMs = 0;
  }

  /** A browser that cannot start at an open GOP still decodes it after its predecessor. */
  private retryFromPreviousKeyframe(): void {
    const { startFrame, restartUtcMs } = this;
    if (!startFrame || this.isTimeLapse || this.isStartRetry || !this.decoder.takeStartFailure(startFrame)) return;
    this.restartReading(startFrame.decodeTimeMs);
    this.restartUtcMs = restartUtcMs;
    this.isStartRetry = true;
  }

  /** The dates after the step precede the position, so the next blocks are read by their IDs alone. */
  private crossClockStep(): void {
    if (this.clockStepState !== "ahead") return;
    this.clockStepState = "crossing";
    this.frameTimesUtcMs = [];
    this.query = { ...this.query, beginUtcMs: 0 };
  }

  private startPass(block: Block): void {
    this.clockStepState = "none";
    this.passStartBlock = block.id;
    this.positionUtcMs = this.admittedEndUtcMs = block.captureUtcMs;
    this.restartUtcMs = -Infinity;
    this.heldTimesUtcMs = [];
  }

  private hasReadPosition(): boolean {
    if (this.clockStepState !== "none") return this.clockStepState === "ahead";
    return this.isAtEnd || (this.frameTimesUtcMs.at(-1) ?? -Infinity) > this.positionUtcMs + MAX_LEADING_MS;
  }

  /** In a gap the screen shows the last picture before it, however the position got there. */
  private searchPreviousPicture(): void {
    const hasPicture = (): boolean => this.isDue(this.frameTimesUtcMs[0] ?? Infinity);
    if (hasPicture()) return;
    // A step back from the first picture of all returns to it.
    if (this.searchState === "finished" && !this.canSkipToFirstPicture) {
      this.positionUtcMs = this.frameTimesUtcMs[0] ?? this.positionUtcMs;
      this.pendingStepCount = Math.min(this.pendingStepCount, 0);
    }
    if (this.searchState !== "not_started") return;
    this.surface.clear();
    this.decodedUtcMs = null;
    this.searchState = this.isTimeLapse ? "finished" : "running";
    if (this.isTimeLapse) return;
    const { readingNumber } = this;
    const handleEnd = (footageEndUtcMs: number | null): void => {
      if (readingNumber !== this.readingNumber) return;
      if (footageEndUtcMs !== null && !hasPicture()) this.restartReading(Math.min(footageEndUtcMs, this.positionUtcMs));
      this.searchState = "finished";
    };
    // With reordering, footage begins before its first picture.
    const endUtcMs = Math.min(this.positionUtcMs, this.firstBlockUtcMs - TIMELINE_ROUNDING_MS);
    this.findFootageEnd(endUtcMs).then(handleEnd, () => handleEnd(null));
  }

  /** Counts frames, not decoded pictures: the decoder passes through the whole GOP after every step. */
  private applyPendingSteps(): void {
    if (this.pendingStepCount === 0 || this.searchState === "running") return;
    while (this.pendingStepCount < 0 && this.hasReadPosition()) {
      const nextUtcMs = this.frameTimesUtcMs.find((utcMs) => !this.isDue(utcMs));
      const isAtClockStep = nextUtcMs === undefined && this.clockStepState === "ahead";
      if (isAtClockStep && this.queue.length > 0) return;
      if (isAtClockStep) this.crossClockStep();
      this.pendingStepCount = nextUtcMs === undefined && !isAtClockStep ? 0 : this.pendingStepCount + 1;
      this.positionUtcMs = nextUtcMs ?? this.positionUtcMs;
    }
    if (this.pendingStepCount <= 0) return;
    const dueTimesUtcMs = this.frameTimesUtcMs.filter((utcMs) => this.isDue(utcMs));
    const [firstUtcMs] = dueTimesUtcMs;
    const targetUtcMs = dueTimesUtcMs.at(-1 - this.pendingStepCount);
    this.pendingStepCount = firstUtcMs === undefined ? 0 : Math.max(0, this.pendingStepCount - dueTimesUtcMs.length);
    if (firstUtcMs === undefined) return;
    this.positionUtcMs = targetUtcMs ?? firstUtcMs - FRAME_STEP_MS;
    this.canSkipToFirstPicture = false;
    this.restartReading();
    this.restartUtcMs = (targetUtcMs ?? -Infinity) - ROUNDING_MS;
  }

  private isDue(utcMs: number): boolean {
    return utcMs <= this.positionUtcMs + ROUNDING_MS;
  }

  /** Returns the frame that ends the gap in which the position lies. */
  private findGapEnd(): QueuedFrame | undefined {
    const next = this.queue[0];
    return next && this.isDue(next.gapBeginUtcMs ?? Infinity) && !this.isDue(next.presentationTimeMs)
      ? next
      : undefined;
  }

  /** A reading returns earlier blocks with future dates first, so it may start with a gap that is none. */
  private isAwaitingProbe(gapEnd: QueuedFrame | undefined): boolean {
    return !!gapEnd && this.isInitialGap(gapEnd) && !this.isGapConfirmed && this.positionUtcMs < gapEnd.decodeTimeMs;
  }

  private advancePosition(elapsedMs: number): void {
    const gapEnd = this.findGapEnd();
    if (this.isAwaitingProbe(gapEnd)) return;
    this.gapElapsedMs = gapEnd ? this.gapElapsedMs + elapsedMs : 0;
    // The position waits for the archive and for the decoder.
    if (this.queue.length === 0 || this.decoder.isBusy) return;
    this.positionUtcMs += elapsedMs * this.speed;
    if (gapEnd && this.gapElapsedMs >= GAP_DISPLAY_MS) this.positionUtcMs = gapEnd.presentationTimeMs;
  }

  private requestPage(nowMs: number): void {
    if (this.isChoosingPass || this.clockStepState === "ahead") return;
    const hasEnough = this.queue.length > 1 && this.admittedEndUtcMs - this.positionUtcMs > READ_AHEAD_MS * this.speed;
    if (hasEnough || this.cancelRequest || nowMs < this.retryTimeMs) return;
    this.cancelRequest = this.client.readArchivePage(this.query, this.handlePage);
  }

  private isInitialGap(gapEnd: QueuedFrame): boolean {
    return (gapEnd.gapBeginUtcMs ?? Infinity) <= this.firstBlockUtcMs;
  }

  /** A time-lapse passes any later gap within seconds of reading it, and is never paused. */
  private findProbedGapEnd(): QueuedFrame | undefined {
    const gapEnd = this.queue.find((frame) => frame.gapBeginUtcMs !== undefined);
    return gapEnd && (!this.isTimeLapse || this.isInitialGap(gapEnd)) ? gapEnd : undefined;
  }

  /**
   * `block` is backfill, unless it was captured after the gap's end: then a clock has stepped back into the gap. Playback
   * keeps the order of capture, but a reading that starts in the gap must skip the blocks before that step.
   */
  private async handleGapFootage(block: Block | undefined): Promise<void> {
    const gapEnd = this.findProbedGapEnd();
    if (!block) {
      this.isGapConfirmed = true;
      return;
    }
    if (gapEnd && block.id > gapEnd.block) {
      if (!this.isInitialGap(gapEnd)) return;
      const { readingNumber } = this;
      const startBlock = await findNextPassStart(this.client, this.camera, gapEnd.decodeTimeMs, gapEnd.block);
      if (startBlock === undefined || startBlock <= this.passStartBlock || this.isDue(gapEnd.decodeTimeMs)) {
        this.isGapConfirmed ||= readingNumber === this.readingNumber;
        return;
      }
      this.passStartBlock = startBlock;
      if (this.isTimeLapse) this.positionUtcMs = this.startUtcMs;
    }
    this.restartReading();
  }

  private probeNextGap(nowMs: number): void {
    const gapEnd = this.findProbedGapEnd();
    const beginUtcMs = Math.max(gapEnd?.gapBeginUtcMs ?? Infinity, this.positionUtcMs);
    if (gapEnd && beginUtcMs - this.positionUtcMs <= READ_AHEAD_MS * this.speed) {
      this.gapProbe.poll(nowMs, { ...this.makeFirstQuery(), beginUtcMs, endUtcMs: gapEnd.decodeTimeMs });
    } else {
      this.gapProbe.cancel();
    }
  }

  private readonly handlePage = ({ blocks, isComplete, next }: ArchivePage): void => {
    this.cancelRequest = null;
    if (!isComplete) this.incompleteUntilUtcMs = Infinity;
    else if (this.incompleteUntilUtcMs === Infinity) {
      this.incompleteUntilUtcMs = blocks[0]?.captureUtcMs ?? this.queue.at(-1)?.decodeTimeMs ?? -Infinity;
    }
    this.isAtEnd = next === null;
    if (this.isAtEnd) this.retryTimeMs = this.getNowMs() + RETRY_DELAY_MS;
    for (const block of blocks) {
      if (this.clockStepState === "crossing") this.startPass(block);
      if (
        !this.isTimeLapse &&
        this.nextBlock !== null &&
        block.captureUtcMs < this.admittedEndUtcMs - MIN_CLOCK_STEP_MS
      ) {
        this.clockStepState = "ahead";
        this.isAtEnd = false;
        this.retryTimeMs = 0;
        break;
      }
      const spacingMs = this.query.keyframeSpacingMs;
      this.query = { ...this.query, firstBlock: block.id + 1n, startsAtKeyframe: false };
      if (spacingMs !== null) this.query.beginUtcMs = block.captureUtcMs + spacingMs;
      this.enqueueBlock(block);
    }
    if (next && this.clockStepState !== "ahead") this.query = next;
    // Whether the archive is complete depends on the range.
    if (this.query.beginUtcMs === 0 && this.clockStepState === "none") this.query.beginUtcMs = this.positionUtcMs;
    const pastCount = this.frameTimesUtcMs
      .sort((left, right) => left - right)
      .findLastIndex((utcMs) => this.isDue(utcMs));
    this.frameTimesUtcMs.splice(0, pastCount - MAX_PAST_TIME_COUNT);
  };

  private addEstimatedSpan({ captureUtcMs, durationMs }: Block): void {
    const last = this.estimatedSpans.at(-1);
    const endUtcMs = captureUtcMs + durationMs;
    if (last?.endUtcMs === this.admittedEndUtcMs && captureUtcMs >= last.beginUtcMs) last.endUtcMs = endUtcMs;
    else this.estimatedSpans.push({ beginUtcMs: captureUtcMs, endUtcMs });
  }

  private enqueueBlock(block: Block): void {
    const frames = this.filter.admitBlock(block, block.captureUtcMs) ?? [];
    const [first, ...rest] = frames.map((frame) => ({ ...frame, block: block.id }));
    if (!first) return;
    const spacingMs = this.query.keyframeSpacingMs;
    const isContiguous = block.id === (this.nextBlock ?? block.id);
    const toleranceMs = spacingMs !== null ? spacingMs + MAX_GOP_MS : isContiguous ? MAX_FRAME_INTERVAL_MS : 0;
    const followsGap = first.decodeTimeMs - this.admittedEndUtcMs > toleranceMs;
    this.queue.push(followsGap ? { ...first, gapBeginUtcMs: this.admittedEndUtcMs } : first);
    this.frameTimesUtcMs.push(...[first, ...(this.isTimeLapse ? [] : rest)].map((frame) => frame.presentationTimeMs));
    if (!this.isTimeLapse) {
      this.queue.push(...rest);
      this.decoder.measureReordering([first, ...rest]);
    }
    if (hasEstimatedDate(block)) this.addEstimatedSpan(block);
    this.admittedEndUtcMs = block.captureUtcMs + block.durationMs;
    // A paused player must get a picture even if the first one is just after the position.
    if (this.nextBlock === null && !followsGap && this.canSkipToFirstPicture) {
      this.positionUtcMs = Math.max(this.positionUtcMs, first.presentationTimeMs);
    }
    if (this.nextBlock === null) this.firstBlockUtcMs = block.captureUtcMs;
    this.nextBlock = block.id + 1n;
  }

  /** Keeps as many later frames in the decoder as it holds back, so that it outputs exactly the pictures that are due. */
  private readonly feedDecoder = (): void => {
    this.heldTimesUtcMs = this.heldTimesUtcMs.filter((utcMs) => !this.isDue(utcMs));
    for (let frame; (frame = this.queue[0]) && !this.decoder.isBusy;) {
      if (!this.isDue(frame.presentationTimeMs)) {
        const canHold = !this.isTimeLapse && frame.gapBeginUtcMs === undefined;
        if (!canHold && frame.followsGap) this.flushBeforeGap(frame);
        if (!canHold || this.heldTimesUtcMs.length >= this.decoder.reorderDepth) return;
        this.heldTimesUtcMs.push(frame.presentationTimeMs);
      }
      this.queue.shift();
      this.decodedBlock = frame.block;
      this.startFrame ??= frame;
      this.decoder.decodeFrame(frame);
      if (this.isTimeLapse) void this.decoder.flush();
    }
  };

  /** No later frame pushes the last pictures before a gap out of a decoder that reorders. */
  private flushBeforeGap(gapEnd: QueuedFrame): void {
    if (this.isTimeLapse || this.heldTimesUtcMs.length > 0 || this.flushedFrame === gapEnd) return;
    this.flushedFrame = gapEnd;
    void this.decoder.flush();
  }

  private readonly handlePicture = (picture: VideoFrame): void => {
    const utcMs = picture.timestamp / 1000;
    // After restartReading(), the decoder repeats the pictures of the current GOP.
    if (utcMs < this.restartUtcMs) {
      picture.close();
      return;
    }
    this.decodedUtcMs = utcMs;
    this.surface.offerPicture(picture);
  };

  private getStatus(): PlaybackStatus {
    const { positionUtcMs, decoder } = this;
    const isIncomplete = positionUtcMs < this.incompleteUntilUtcMs;
    const pictureUtcMs = this.surface.pictureTimeMs;
    const isDateEstimated =
      pictureUtcMs !== null &&
      this.estimatedSpans.some((span) => span.beginUtcMs - ROUNDING_MS <= pictureUtcMs && pictureUtcMs < span.endUtcMs);
    const common = { positionUtcMs, isIncomplete, pictureUtcMs, isDateEstimated };
    const gapEnd = this.findGapEnd();
    if (this.isAwaitingProbe(gapEnd)) return { ...common, state: "loading" };
    if (gapEnd) return { ...common, state: "gap", resumeUtcMs: gapEnd.decodeTimeMs };
    // A time-lapse's clock runs up to minutes ahead of its picture.
    if (this.isTimeLapse) common.positionUtcMs = this.decodedUtcMs ?? this.startUtcMs;
    if (decoder.problem) return { ...common, state: "unsupported", problem: decoder.problem };
    if (decoder.hasFailed) return { ...common, state: "decode_error" };
    if (this.queue.length === 0 && this.isAtEnd) return { ...common, state: "ended" };
    return { ...common, state: this.queue.length === 0 || this.decodedUtcMs === null ? "loading" : "playing" };
  }
}
