// The frame records of docs/disk-format.md.
import type { Block } from "../stream/messages";

const RECORD_VERSION = 1;
export const TICKS_PER_MS = 90;
/** In wire order. */
const CODECS = ["synthetic", "H.264", "H.265"] as const;
export type Codec = (typeof CODECS)[number];

export interface Frame {
  codec: Codec;
  isKeyframe: boolean;
  /** When the frame is due at the decoder. Increases within a block. */
  decodeTimeMs: number;
  presentationTimeMs: number;
  /** On the source's clock, which orders the frames of different blocks exactly. */
  presentationTicks: number;
  data: Uint8Array;
  /** Set on a keyframe whose predecessor the decoder does not get. */
  followsGap?: boolean;
}

/** Gives the first frame the decode time `startTimeMs`. Returns null if any record is invalid. */
export function parseFrames(media: Uint8Array, startTimeMs: number): Frame[] | null {
  const view = new DataView(media.buffer, media.byteOffset, media.length);
  const frames: Frame[] = [];
  let firstTicks: number | undefined;
  for (let offset = 0; offset < media.length;) {
    const flags = view.getUint8(offset);
    const hasPresentationOffset = (flags & 2) !== 0;
    const dataOffset = offset + (hasPresentationOffset ? 14 : 10);
    const codec = CODECS[(flags >> 2) & 7];
    if (flags >> 5 !== RECORD_VERSION || !codec || dataOffset > media.length) return null;
    const endOffset = dataOffset + (view.getUint32(offset, true) >>> 8);
    if (endOffset > media.length) return null;

    const ticks = view.getUint32(offset + 4, true) + view.getUint16(offset + 8, true) * 2 ** 32;
    firstTicks ??= ticks;
    const decodeTimeMs = startTimeMs + (ticks - firstTicks) / TICKS_PER_MS;
    const offsetTicks = hasPresentationOffset ? view.getInt32(offset + 10, true) : 0;
    frames.push({
      codec,
      isKeyframe: (flags & 1) !== 0,
      decodeTimeMs,
      presentationTimeMs: decodeTimeMs + offsetTicks / TICKS_PER_MS,
      presentationTicks: ticks + offsetTicks,
      data: media.subarray(dataOffset, endOffset),
    });
    offset = endOffset;
  }
  return frames;
}

/** After a gap, a decoder outputs wrong pictures without any error. This filter withholds the blocks that cause them. */
export class KeyframeFilter {
  private nextBlock: bigint | null = null;

  /** Returns the frames of `block` if it starts with a keyframe or directly follows an admitted block, else null. */
  admitBlock(block: Block, startTimeMs: number): Frame[] | null {
    const frames = parseFrames(block.media, startTimeMs);
    if (!frames?.[0] || (!frames[0].isKeyframe && block.id !== this.nextBlock)) return null;
    if (block.id !== this.nextBlock) frames[0].followsGap = true;
    this.nextBlock = block.id + 1n;
    return frames;
  }

  /** Requires a keyframe next. */
  reset(): void {
    this.nextBlock = null;
  }
}
