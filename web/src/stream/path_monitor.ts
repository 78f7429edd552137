// The counterpart of src/core/path_monitor.cpp and src/core/rate_prober.h, which explain the constants.
import type { PathReport, RateProbeReply } from "./messages";

const MAX_DELAY_MS = 1000;
const MIN_SLOW_MS = 250;
const RATE_FACTOR = 3;
/** Rates are in bytes per second. */
const MIN_RATE = 6250;
const SILENT_PATH_RATE = 375_000;
const RESULT_LIFETIME_MS = 1000;
const MIN_PROBE_BYTES = 8 << 10;
const MAX_PROBE_BYTES = 2 << 20;
const FULL_PROBE_MS = 100;
const MAX_REPLY_COUNT = 3;
const SLOW_START_ROUND_TRIP_COUNT = 5;
const TIMER_TOLERANCE_MS = 50;
const MIN_BACKOFF_MS = 3000;
const MAX_BACKOFF_MS = 60_000;
const BACKOFF_FACTOR = 4;

interface Probing {
  targetRate: number;
  fullBytes: number;
  sizeBytes: number;
  sendTimeMs: number;
  videoBytes: number;
  replyCount: number;
}

/** What the page knows about its path to one gateway, over all connections. */
export class PathMonitor {
  /** Set while the path is faulty: what it must carry before it is used again. */
  recoveryRate: number | null = null;
  /** What the connection carries, while the gateway's latest report shows it to be slow. */
  private slowRate: number | null = null;
  private slowStartTimeMs = Infinity;
  private probing: Probing | null = null;
  private result = { rate: 0, timeMs: -Infinity };
  private roundTripMs = Infinity;
  private backoffMs = 0;
  private backoffEndTimeMs = -Infinity;

  /** What another path must carry to replace this one, if it is bad. */
  get requiredRate(): number {
    return this.slowRate === null ? SILENT_PATH_RATE : RATE_FACTOR * Math.max(this.slowRate, MIN_RATE);
  }

  get isProbing(): boolean {
    return this.probing !== null;
  }

  resetConnection(nowMs: number): void {
    if (this.probing) this.recordFailure(nowMs);
    this.probing = this.slowRate = null;
    this.slowStartTimeMs = Infinity;
    this.result.rate = 0;
  }

  handleReport(nowMs: number, report: PathReport): void {
    const delayMs = nowMs - report.sendTimeMs;
    const isLate = delayMs >= MAX_DELAY_MS;
    const isSlow = report.isSlow || isLate;
    const rate = Math.min(report.bytesPerSecond, isLate ? (1000 * report.unackedBytes) / delayMs : Infinity);
    this.slowRate = isSlow ? rate : null;
    this.slowStartTimeMs = isSlow ? Math.min(this.slowStartTimeMs, nowMs) : Infinity;
  }

  /** Returns the size to request, or null while a probing runs or soon after a failure. */
  startProbing(nowMs: number, targetRate: number): number | null {
    if (this.probing || nowMs < this.backoffEndTimeMs) return null;
    const targetBytes = Math.floor((targetRate * FULL_PROBE_MS) / 1000);
    const fullBytes = Math.min(Math.max(targetBytes, MIN_PROBE_BYTES), MAX_PROBE_BYTES);
    const sizeBytes = Math.max(Math.floor(fullBytes / 4), MIN_PROBE_BYTES);
    this.probing = { targetRate, fullBytes, sizeBytes, sendTimeMs: nowMs, videoBytes: 0, replyCount: 0 };
    this.result.rate = 0;
    return sizeBytes;
  }

  countVideo(sizeBytes: number): void {
    if (this.probing) this.probing.videoBytes += sizeBytes;
  }

  /** Returns the next size to request, or null. */
  handleReply(nowMs: number, { roundTripMs, paddingBytes }: RateProbeReply): number | null {
    const { probing } = this;
    if (!probing) return null;
    this.roundTripMs = Math.min(this.roundTripMs, roundTripMs);
    const elapsedMs = nowMs - probing.sendTimeMs;
    const isFull = paddingBytes === probing.fullBytes;
    const videoRate = (1000 * probing.videoBytes) / Math.max(elapsedMs, 1);
    const rate = isFull ? videoRate + (1000 * paddingBytes) / Math.max(elapsedMs - this.roundTripMs, 1) : 0;
    const excessMs = elapsedMs - this.roundTripMs - (1000 * (paddingBytes + probing.videoBytes)) / probing.targetRate;
    const mayBeSlowStart =
      elapsedMs >= 2 * this.roundTripMs - TIMER_TOLERANCE_MS &&
      excessMs <= SLOW_START_ROUND_TRIP_COUNT * this.roundTripMs + TIMER_TOLERANCE_MS;
    const mayPass = paddingBytes === probing.sizeBytes && (excessMs <= TIMER_TOLERANCE_MS || mayBeSlowStart);
    if (rate < probing.targetRate && mayPass && ++probing.replyCount < MAX_REPLY_COUNT) {
      probing.sendTimeMs = nowMs;
      probing.videoBytes = 0;
      return (probing.sizeBytes = probing.fullBytes);
    }
    this.probing = null;
    this.result = { rate, timeMs: nowMs };
    if (rate < probing.targetRate) this.recordFailure(nowMs);
    if (rate >= (this.recoveryRate ?? 0)) this.recoveryRate = null;
    return null;
  }

  /** The page leaves the path. One that was cut answers no probe until it works again, so it needs no backoff. */
  recordFault(nowMs: number): void {
    this.recoveryRate = this.requiredRate;
    if (this.slowRate !== null) this.recordFailure(nowMs);
  }

  /** Another path has replaced one that needed `rate`. If this one has failed to, it is faulty too. */
  shareFault(nowMs: number, rate: number): void {
    if (this.probing || nowMs < this.backoffEndTimeMs) this.recoveryRate ??= rate;
  }

  isSlow(nowMs: number): boolean {
    return nowMs - this.slowStartTimeMs >= MIN_SLOW_MS;
  }

  isBad(nowMs: number, silenceMs: number): boolean {
    return this.isSlow(nowMs) || silenceMs >= MAX_DELAY_MS;
  }

  hasShownRate(nowMs: number, rate: number): boolean {
    return nowMs - this.result.timeMs < RESULT_LIFETIME_MS && this.result.rate >= rate;
  }

  /** Whether it is faulty, or has failed a probe lately. */
  isDoubtful(nowMs: number): boolean {
    return this.recoveryRate !== null || nowMs < this.backoffEndTimeMs;
  }

  private recordFailure(nowMs: number): void {
    const isRecurrence = nowMs - this.backoffEndTimeMs < MAX_BACKOFF_MS;
    this.backoffMs = isRecurrence ? Math.min(BACKOFF_FACTOR * this.backoffMs, MAX_BACKOFF_MS) : MIN_BACKOFF_MS;
    this.backoffEndTimeMs = nowMs + this.backoffMs;
  }
}
