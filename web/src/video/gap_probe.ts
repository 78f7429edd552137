import type { ArchiveQuery, Block } from "../stream/messages";
import type { ViewerClient } from "../stream/viewer_client";
import { KeyframeFilter } from "./frames";

const PROBE_INTERVAL_MS = 1000;
/** Adjacent blocks' times differ by rounding. */
const MIN_OVERLAP_MS = 1;

/** Rereads a gap that a player is in or near, since backfill may close it at any time. */
export class GapProbe {
  private cancelRequest: (() => void) | null = null;
  private nextProbeTimeMs = -Infinity;

  /** `handleFootage` gets the first playable block whose date is in the gap, or undefined if there is none. */
  constructor(
    private readonly client: ViewerClient,
    private readonly handleFootage: (block: Block | undefined) => void,
  ) {}

  /** `gap` spans the missing footage, and starts at the keyframe before it. */
  poll(nowMs: number, gap: ArchiveQuery): void {
    if (this.cancelRequest || nowMs < this.nextProbeTimeMs || gap.endUtcMs <= gap.beginUtcMs) return;
    this.nextProbeTimeMs = nowMs + PROBE_INTERVAL_MS;
    this.readPage(gap, gap, new KeyframeFilter());
  }

  cancel(): void {
    if (!this.cancelRequest) return;
    this.cancelRequest();
    this.nextProbeTimeMs = -Infinity;
    this.cancelRequest = null;
  }

  private readPage(gap: ArchiveQuery, query: ArchiveQuery, filter: KeyframeFilter): void {
    this.cancelRequest = this.client.readArchivePage(query, ({ blocks, next }) => {
      this.cancelRequest = null;
      const footage = blocks.find(
        (block) =>
          filter.admitBlock(block, block.captureUtcMs) &&
          block.captureUtcMs + block.durationMs > gap.beginUtcMs + MIN_OVERLAP_MS &&
          block.captureUtcMs < gap.endUtcMs - MIN_OVERLAP_MS,
      );
      if (footage || !next) this.handleFootage(footage);
      else this.readPage(gap, next, filter);
    });
  }
}
