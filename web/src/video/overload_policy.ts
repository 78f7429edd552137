import type { Cause } from "./picture_status";

/** Reports closer together than this are one incident. */
const INCIDENT_DURATION_MS = 1000;
/** Two incidents within this time are an overload. */
const OVERLOAD_WINDOW_MS = 10_000;
const MIN_RETRY_DELAY_MS = 30_000;
const MAX_RETRY_DELAY_MS = 480_000;

/** Decides when a tile gives up the main stream because this computer or its connection cannot carry it. */
export class OverloadPolicy {
  private cause: Cause | null = null;
  private incidentTimeMs = -Infinity;
  private retryTimeMs = -Infinity;
  private retryDelayMs = MIN_RETRY_DELAY_MS;

  recordOverload(nowMs: number, cause: Cause): void {
    const elapsedMs = nowMs - this.incidentTimeMs;
    if (elapsedMs < INCIDENT_DURATION_MS) return;
    this.incidentTimeMs = nowMs;
    if (elapsedMs > OVERLOAD_WINDOW_MS) return;
    const hasRetryFailed = nowMs - this.retryTimeMs < MIN_RETRY_DELAY_MS;
    this.retryDelayMs = hasRetryFailed ? Math.min(2 * this.retryDelayMs, MAX_RETRY_DELAY_MS) : MIN_RETRY_DELAY_MS;
    this.retryTimeMs = nowMs + this.retryDelayMs;
    this.cause = cause;
  }

  /** Returns null while the main stream is to be tried. */
  getCause(nowMs: number): Cause | null {
    return nowMs < this.retryTimeMs ? this.cause : null;
  }
}
