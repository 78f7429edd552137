import type { MediaEvent } from "../stream/cursor";
import { type Frame, parseFrames } from "./frames";

/** Several seconds of video, which is longer than any block takes to be recovered. */
const MAX_PENDING_BLOCK_COUNT = 64;

export interface SequencedFrame extends Frame {
  /** The frame only restores the decoder's state. */
  isHidden: boolean;
}

interface PendingBlock {
  id: bigint;
  frames: Frame[];
  /** How many of `frames` have been released. */
  releasedCount: number;
  isComplete: boolean;
  isRecovered: boolean;
}

/**
 * Puts a live stream's early frames, blocks and recovered blocks in decode order, each frame once. After a gap, a
 * decoder outputs wrong pictures without any error, so later frames wait until the gap is recovered or a keyframe comes.
 */
export class FrameSequencer {
  /** In order of their IDs. */
  private pending: PendingBlock[] = [];
  /** The block that the decoder needs next. */
  private nextBlock = -1n;
  private needsKeyframe = true;

  /** Whether frames have arrived that cannot be decoded yet. */
  get isBlocked(): boolean {
    return this.pending.some((block) => block.releasedCount < block.frames.length);
  }

  /** Returns the frames that `event` makes decodable. Of a backlog, only the newest block is to be shown. */
  acceptMedia(event: MediaEvent): SequencedFrame[] {
    this.storeMedia(event);
    const keyframeBlock = this.pending.findLast((block) => block.frames[0]?.isKeyframe && block.releasedCount === 0);
    if (keyframeBlock?.frames[0]) {
      keyframeBlock.frames[0].followsGap = this.needsKeyframe || keyframeBlock.id !== this.nextBlock;
      this.pending = this.pending.slice(this.pending.indexOf(keyframeBlock));
      this.nextBlock = keyframeBlock.id;
      this.needsKeyframe = false;
    }
    const released: SequencedFrame[] = [];
    for (let block; !this.needsKeyframe && (block = this.pending[0]) && block.id === this.nextBlock;) {
      const isHidden = block.isRecovered || (block.isComplete && this.pending[1]?.id === block.id + 1n);
      released.push(...block.frames.slice(block.releasedCount).map((frame) => ({ ...frame, isHidden })));
      block.releasedCount = block.frames.length;
      if (!block.isComplete) break;
      this.pending.shift();
      ++this.nextBlock;
    }
    return released;
  }

  /** Call if released frames were not decoded. */
  requireKeyframe(): void {
    this.needsKeyframe = true;
  }

  private storeMedia({ type, block: { id, media, frameCount }, captureTimeMs, captureOffsetMs }: MediaEvent): void {
    const frames = parseFrames(media, captureTimeMs + captureOffsetMs);
    if (!frames || id < this.nextBlock) return;
    let block = this.pending.find((other) => other.id === id);
    if (!block) {
      block = { id, frames: [], releasedCount: 0, isComplete: false, isRecovered: false };
      this.pending = [...this.pending, block].sort((left, right) => Number(left.id - right.id));
      if (this.pending.length > MAX_PENDING_BLOCK_COUNT) this.pending.shift();
    }
    if (type !== "earlyFrame") Object.assign(block, { frames, isComplete: true, isRecovered: type === "recovered" });
    // After a new subscription, early frames repeat or start in the middle of their block.
    else if (frameCount === block.frames.length + 1) block.frames.push(...frames);
  }
}
