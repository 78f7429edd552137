// The counterpart of src/client/stream_cursor.cpp. docs/wired-protocol.md states the rules.
import {
  type Block,
  isReserveCause,
  type StreamMedia,
  type StreamPosition,
  type StreamStart,
  type SubscriptionOptions,
  type WireCause,
} from "./messages";

/** A picture is live for this long after its capture. */
export const LIVE_DEADLINE_MS = 2000;
/** Leaves the application time to take the media before LIVE_DEADLINE_MS. */
const MAX_DELIVERY_AGE_MS = LIVE_DEADLINE_MS - 40;
/** Longer than the gateway's stall timeout, since the gateway knows the cause. */
const OVERDUE_TIMEOUT_MS = 1700;
/** A gateway starts a subscription with a block that has been cached for this long, if it has one. */
const MIN_CACHED_AGE_MS = 50;
const MAX_RECOVERABLE_RANGE_COUNT = 32;
const MAX_OPEN_BLOCK_COUNT = 8;

export interface MediaEvent {
  /**
   * An early frame's `block.media` is its one record. A priming block predates the subscription. A recovered block
   * has been reported missing, and is for the decoder only.
   */
  type: "earlyFrame" | "live" | "priming" | "recovered";
  block: Block;
  /** The earliest possible capture time of the block's first frame. */
  captureTimeMs: number;
  /** From the block's first frame to the first one in `block.media`. */
  captureOffsetMs: number;
}

interface BlockRange {
  first: bigint;
  last: bigint;
}

export type StreamEvent =
  | MediaEvent
  | ({ type: "missing"; cause: WireCause } & BlockRange)
  | { type: "stall"; first: bigint; cause: WireCause };

interface OpenBlock {
  records: Uint8Array[];
  sizeBytes: number;
  captureTimeMs: number;
  liveFrameCount: number;
}

function joinMedia(open: OpenBlock, offset: number, rest: Uint8Array): Uint8Array {
  const media = new Uint8Array(Math.max(open.sizeBytes, offset + rest.length));
  let size = 0;
  for (const record of open.records) {
    media.set(record, size);
    size += record.length;
  }
  media.set(rest, offset);
  return media.subarray(0, offset + rest.length);
}

/** A subscription's position in one stream. It outlives connections, so it alone decides what is delivered. */
export class StreamCursor {
  stallCause: WireCause | null = null;
  /** Why the connection changed, which explains a gap before the next live media. */
  failoverCause: WireCause | null = null;
  private isPriming = true;
  /** The block that continues the priming blocks that were delivered. */
  private nextPrimingBlock: bigint | null = null;
  /** The newest block that a StreamStart has shown to predate the subscription. */
  private startBlock = 0n;
  /** The last stall whose cause lay between the camera and the gateway. Video from before its end can come late. */
  private outage: { endTimeMs: number; cause: WireCause } = { endTimeMs: -Infinity, cause: "no_route" };
  private resumeTimeMs: number;
  private overdueTimeMs: number;
  private readonly openBlocks = new Map<bigint, OpenBlock>();
  /** Reported missing and not recovered, in order. */
  private recoverableRanges: BlockRange[] = [];
  private events: StreamEvent[] = [];

  constructor(
    private readonly subscribeTimeMs: number,
    private readonly options: SubscriptionOptions,
    private nextBlock = 0n,
    /** Earlier subscriptions to the stream may have delivered the blocks before this one. */
    private readonly firstUnseenBlock = 0n,
  ) {
    this.resumeTimeMs = subscribeTimeMs;
    this.overdueTimeMs = subscribeTimeMs + OVERDUE_TIMEOUT_MS;
  }

  /** Returns what the application has yet to be told. */
  takeEvents(): StreamEvent[] {
    return this.events.splice(0);
  }

  getPosition(): StreamPosition {
    return { block: this.nextBlock, offset: this.openBlocks.get(this.nextBlock)?.sizeBytes ?? 0 };
  }

  getFirstUnseenBlock(): bigint {
    return this.nextBlock > this.firstUnseenBlock ? this.nextBlock : this.firstUnseenBlock;
  }

  computeLookbackMs(nowMs: number): number {
    // A keyframes-only subscriber needs only the newest picture.
    return this.options.isKeyframesOnly ? 0 : Math.min(Math.max(nowMs - this.resumeTimeMs, 0), LIVE_DEADLINE_MS);
  }

  acceptStart({ firstBlock, latestCaptureTimeMs }: StreamStart): void {
    if (latestCaptureTimeMs < this.subscribeTimeMs && firstBlock > this.startBlock) this.startBlock = firstBlock;
  }

  acceptMedia(nowMs: number, message: StreamMedia): void {
    const { block, offset } = message;
    const open = this.openBlocks.get(block.id);
    const heldBytes = open?.sizeBytes ?? 0;
    if (message.isComplete && offset <= heldBytes) {
      this.openBlocks.delete(block.id);
      this.acceptBlock(nowMs, message, open ? { ...block, media: joinMedia(open, offset, block.media) } : block);
    } else if (offset === heldBytes && this.options.hasEarlyFrames) {
      this.acceptFrame(nowMs, message);
    }
  }

  setStalled(cause: WireCause): void {
    if (this.stallCause !== cause) this.events.push({ type: "stall", first: this.nextBlock, cause });
    this.stallCause = cause;
  }

  /** Reports `overdueCause` if neither media nor a notice has come in time, and expires an incomplete block. */
  poll(nowMs: number, overdueCause: WireCause): void {
    if (this.options.isKeyframesOnly || nowMs < this.overdueTimeMs) return;
    const cause = this.stallCause ?? overdueCause;
    if (nowMs - (this.openBlocks.get(this.nextBlock)?.captureTimeMs ?? nowMs) > LIVE_DEADLINE_MS) {
      this.reportMissing(this.nextBlock, this.nextBlock++, cause);
      this.stallCause = null;
    }
    this.setStalled(cause);
  }

  private mayBeRepeated(message: StreamMedia): boolean {
    return message.block.id < this.firstUnseenBlock && message.earliestCaptureTimeMs < this.subscribeTimeMs;
  }

  private acceptFrame(nowMs: number, message: StreamMedia): void {
    const { block, earliestCaptureTimeMs: captureTimeMs, captureOffsetMs } = message;
    // A block that has expired still collects its frames, since its last message will not repeat them.
    const open = this.openBlocks.get(block.id) ?? { records: [], sizeBytes: 0, captureTimeMs, liveFrameCount: 0 };
    this.openBlocks.set(block.id, open);
    open.records.push(block.media);
    open.sizeBytes += block.media.length;
    open.captureTimeMs = captureTimeMs;
    if (block.id >= this.nextBlock && !this.mayBeRepeated(message)) {
      this.advanceToBlock(nowMs, message);
      this.overdueTimeMs = Math.min(nowMs + OVERDUE_TIMEOUT_MS, captureTimeMs + LIVE_DEADLINE_MS);
      if (nowMs - captureTimeMs <= MAX_DELIVERY_AGE_MS && block.frameCount === open.liveFrameCount + 1) {
        ++open.liveFrameCount;
        this.failoverCause = null;
        this.events.push({ type: "earlyFrame", block, captureTimeMs, captureOffsetMs });
      }
    }
    if (this.openBlocks.size > MAX_OPEN_BLOCK_COUNT) {
      this.openBlocks.delete([...this.openBlocks.keys()].reduce((min, id) => (id < min ? id : min)));
    }
  }

  private acceptBlock(nowMs: number, message: StreamMedia, block: Block): void {
    const event = { block, captureTimeMs: message.earliestCaptureTimeMs, captureOffsetMs: 0 };
    if (block.id < this.nextBlock) {
      if (!this.mayBeRepeated(message)) this.recoverBlock(event);
      return;
    }
    // With few frames a second, the next block starts long after this one has arrived.
    const endTimeMs = event.captureTimeMs + block.durationMs;
    // Only a block that is certainly older than the subscription may end a gap without a report. On a slow line, that
    // can often be proved only of the first block's first frame.
    const fillTimeMs = this.nextBlock === 0n ? block.durationMs * (1 - 1 / Math.max(block.frameCount, 1)) : 0;
    const isHistory = block.id <= this.startBlock || nowMs - message.minAgeMs - fillTimeMs < this.subscribeTimeMs;
    if (this.isPriming && (isHistory || this.mayBeRepeated(message))) {
      if (block.isKeyframe || block.id === this.nextPrimingBlock) {
        this.nextPrimingBlock = block.id + 1n;
        this.events.push({ type: "priming", ...event });
      }
      this.overdueTimeMs = Math.max(this.overdueTimeMs, endTimeMs + OVERDUE_TIMEOUT_MS);
    } else {
      this.advanceToBlock(nowMs, message);
      this.overdueTimeMs = Math.min(Math.max(nowMs, endTimeMs) + OVERDUE_TIMEOUT_MS, endTimeMs + LIVE_DEADLINE_MS);
      if (nowMs - event.captureTimeMs <= MAX_DELIVERY_AGE_MS) {
        this.failoverCause = null;
        this.events.push({ type: "live", ...event });
      } else {
        const cause = message.earliestCaptureTimeMs < this.outage.endTimeMs ? this.outage.cause : "slow_connection";
        this.reportMissing(block.id, block.id, this.failoverCause ?? cause);
        this.recoverBlock(event);
      }
    }
    this.nextBlock = block.id + 1n;
  }

  /** Reports the blocks before that of `message`, and ends priming and any stall. */
  private advanceToBlock(nowMs: number, message: StreamMedia): void {
    const { block, earliestCaptureTimeMs } = message;
    if (this.nextBlock < this.startBlock) this.nextBlock = this.startBlock < block.id ? this.startBlock : block.id;
    const skipStart = block.id - BigInt(block.skippedCount);
    const firstSkipped = skipStart > this.nextBlock ? skipStart : this.nextBlock;
    // The block is from the cache, and would have been priming on a faster line.
    const isDelayed = this.nextBlock === 0n && message.minAgeMs >= MIN_CACHED_AGE_MS;
    const cause = this.failoverCause ?? (isDelayed ? "slow_connection" : message.gapCause);
    this.reportMissing(this.nextBlock, firstSkipped - 1n, cause);
    this.reportMissing(firstSkipped, block.id - 1n, block.skippedCause);
    this.nextBlock = block.id;
    this.isPriming = false;
    if (this.stallCause === "no_route" || this.stallCause === "gateway_failover" || this.stallCause === "congestion")
      this.outage = { endTimeMs: nowMs, cause: this.stallCause };
    this.stallCause = null;
    this.resumeTimeMs = earliestCaptureTimeMs;
  }

  private reportMissing(first: bigint, last: bigint, cause: WireCause): void {
    if (this.options.isKeyframesOnly || first > last) return;
    // Block headers keep to the causes that every version reads.
    const isReserve = cause === "camera_silent" && isReserveCause(this.stallCause);
    this.events.push({ type: "missing", first, last, cause: isReserve ? "reserve" : cause });
    if (!this.options.hasRecoveredBlocks) return;
    this.recoverableRanges = [...this.recoverableRanges, { first, last }].slice(-MAX_RECOVERABLE_RANGE_COUNT);
  }

  private recoverBlock(event: Omit<MediaEvent, "type">): void {
    const { id } = event.block;
    const range = this.recoverableRanges.find(({ first, last }) => first <= id && id <= last);
    if (!range) return;
    const parts = [
      { first: range.first, last: id - 1n },
      { first: id + 1n, last: range.last },
    ].filter(({ first, last }) => first <= last);
    this.recoverableRanges.splice(this.recoverableRanges.indexOf(range), 1, ...parts);
    this.events.push({ type: "recovered", ...event });
  }
}
