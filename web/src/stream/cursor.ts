import type { StreamBlock, Subscribe, SubscriptionOptions, WireCause } from "./messages";

/** A picture is live for this long after its capture. */
export const LIVE_DEADLINE_MS = 2000;
/** Longer than the gateway's stall timeout, since the gateway knows the cause. */
const OVERDUE_TIMEOUT_MS = 1700;
/** Video that is still missing this long after a failover has another cause. */
const FAILOVER_TIMEOUT_MS = 5000;

export interface Verdict {
  /** A priming block predates the subscription. A late block missed LIVE_DEADLINE_MS. */
  delivery: "live" | "priming" | "late";
  /** Why video is missing before this block, or why this block is late. */
  gapCause: WireCause | null;
}

/** One camera's position in its stream, which survives a failover. */
export class StreamCursor {
  stallCause: WireCause | null = null;
  private isPriming = true;
  private failoverTimeMs = -Infinity;
  private resumeTimeMs: number;
  private overdueTimeMs: number;

  constructor(
    readonly subscribeTimeMs: number,
    readonly camera: number,
    readonly subscription: number,
    private readonly options: SubscriptionOptions,
    private nextBlock = 0n,
  ) {
    this.resumeTimeMs = subscribeTimeMs;
    this.overdueTimeMs = subscribeTimeMs + OVERDUE_TIMEOUT_MS;
  }

  makeRequest(nowMs: number): Subscribe {
    const { camera, subscription, options, nextBlock } = this;
    // A keyframes-only subscriber needs only the newest picture.
    const lookbackMs = options.isKeyframesOnly ? 0 : Math.min(Math.max(nowMs - this.resumeTimeMs, 0), LIVE_DEADLINE_MS);
    return { type: "subscribe", camera, subscription, ...options, firstBlock: nextBlock, lookbackMs };
  }

  markFailover(nowMs: number): void {
    this.failoverTimeMs = nowMs;
    // The new gateway repeats a stall that still applies.
    if (this.options.isKeyframesOnly) this.stallCause = null;
  }

  isOverdue(nowMs: number): boolean {
    return !this.options.isKeyframesOnly && this.stallCause === null && nowMs >= this.overdueTimeMs;
  }

  /** Returns null for a block that precedes the cursor. */
  acceptBlock(nowMs: number, message: StreamBlock): Verdict | null {
    const { block } = message;
    if (block.id < this.nextBlock) return null;
    const missingCount = this.nextBlock === 0n ? 0n : block.id - this.nextBlock;
    this.nextBlock = block.id + 1n;

    this.isPriming &&= nowMs - message.minAgeMs < this.subscribeTimeMs;
    if (this.isPriming) return { delivery: "priming", gapCause: null };

    const isFailingOver = nowMs - this.failoverTimeMs < FAILOVER_TIMEOUT_MS;
    let gapCause: WireCause | null = null;
    if (missingCount > BigInt(block.skippedCount)) gapCause = isFailingOver ? "gateway_failover" : message.gapCause;
    else if (missingCount > 0n) gapCause = block.skippedCause;

    this.resumeTimeMs = message.earliestCaptureTimeMs;
    this.overdueTimeMs = nowMs + OVERDUE_TIMEOUT_MS;
    this.stallCause = null;
    if (nowMs - message.earliestCaptureTimeMs > LIVE_DEADLINE_MS) {
      return { delivery: "late", gapCause: isFailingOver ? "gateway_failover" : "slow_connection" };
    }
    this.failoverTimeMs = -Infinity;
    return { delivery: "live", gapCause };
  }
}
