// The viewer protocol of docs/wired-protocol.md. Times and durations are in milliseconds on this side.

const PROTOCOL_VERSION = 1;
const MAX_CLIENT_MESSAGE_BYTES = 64;
const HEADER_SIZE_BYTES = 4;

/** In wire order. */
export const WIRE_CAUSES = [
  "radio_loss",
  "congestion",
  "camera_silent",
  "no_route",
  "slow_connection",
  "source_damaged",
  "gateway_failover",
  "waiting_for_keyframe",
] as const;
export type WireCause = (typeof WIRE_CAUSES)[number];

export interface Block {
  camera: number;
  id: bigint;
  captureUtcMs: number;
  durationMs: number;
  isKeyframe: boolean;
  skippedCount: number;
  skippedCause: WireCause;
  media: Uint8Array;
}

export interface ArchiveQuery {
  camera: number;
  beginUtcMs: number;
  endUtcMs: number;
  firstBlock: bigint;
  startsAtKeyframe: boolean;
  keyframeSpacingMs: number | null;
}

export interface SubscriptionOptions {
  isKeyframesOnly: boolean;
  /** Does not give the camera priority in the mesh. */
  isRecording: boolean;
}

export interface Subscribe extends SubscriptionOptions {
  type: "subscribe";
  camera: number;
  subscription: number;
  firstBlock: bigint;
  lookbackMs: number;
}

export type ClientMessage =
  | { type: "heartbeat"; sendTimeMs: number; receivedBytes: number }
  | Subscribe
  | { type: "unsubscribe"; camera: number }
  | { type: "archiveRequest"; request: number; query: ArchiveQuery };

export interface GatewayHeartbeat {
  type: "heartbeat";
  isIsolated: boolean;
  unreachableGateways: number[];
}

export interface StreamBlock {
  type: "streamBlock";
  subscription: number;
  earliestCaptureTimeMs: number;
  minAgeMs: number;
  gapCause: WireCause;
  block: Block;
}

export type GatewayMessage =
  | GatewayHeartbeat
  | StreamBlock
  | { type: "stallNotice"; camera: number; subscription: number; cause: WireCause }
  | { type: "archiveBlock"; request: number; block: Block }
  | { type: "archivePageEnd"; request: number; isComplete: boolean; next: ArchiveQuery | null };

class Writer {
  private readonly view = new DataView(new ArrayBuffer(MAX_CLIENT_MESSAGE_BYTES));
  private size = HEADER_SIZE_BYTES;

  constructor(type: number) {
    this.writeU8(PROTOCOL_VERSION).writeU8(type);
  }

  writeU8(value: number | boolean): this {
    this.view.setUint8(this.size++, Number(value));
    return this;
  }

  writeU32(value: number): this {
    this.view.setUint32(this.size, value, true);
    this.size += 4;
    return this;
  }

  writeU64(value: bigint): this {
    this.view.setBigUint64(this.size, value, true);
    this.size += 8;
    return this;
  }

  writeTime(timeMs: number): this {
    return this.writeU64(BigInt(Math.round(timeMs * 1000)));
  }

  finish(): ArrayBuffer {
    this.view.setUint32(0, this.size - HEADER_SIZE_BYTES, true);
    return this.view.buffer.slice(0, this.size);
  }
}

/** Throws RangeError at the end of the header and on an invalid value. */
class Reader {
  private readonly view: DataView;
  private offset = 0;
  readonly body: Uint8Array;

  constructor(frame: ArrayBuffer) {
    this.view = new DataView(frame, HEADER_SIZE_BYTES, new DataView(frame).getUint32(0, true));
    this.body = new Uint8Array(frame, HEADER_SIZE_BYTES + this.view.byteLength);
  }

  get isAtEnd(): boolean {
    return this.offset === this.view.byteLength;
  }

  /** Returns the offset of the consumed bytes. */
  consumeBytes(byteCount: number): number {
    return (this.offset += byteCount) - byteCount;
  }

  readU8 = (): number => this.view.getUint8(this.consumeBytes(1));
  readU16 = (): number => this.view.getUint16(this.consumeBytes(2), true);
  readU32 = (): number => this.view.getUint32(this.consumeBytes(4), true);
  readU64 = (): bigint => this.view.getBigUint64(this.consumeBytes(8), true);
  readTime = (): number => Number(this.view.getBigInt64(this.consumeBytes(8), true)) / 1000;
  readBool = (): boolean => this.readEnum([false, true]);

  readEnum<T>(values: readonly T[]): T {
    const index = this.readU8();
    const value = values[index];
    if (value === undefined) throw new RangeError(`enum index must be below ${values.length}, got ${index}`);
    return value;
  }

  readArray<T>(readElement: () => T): T[] {
    const elements: T[] = [];
    for (let count = this.readU32(); count > 0; --count) elements.push(readElement());
    return elements;
  }
}

export function encodeMessage(message: ClientMessage): ArrayBuffer {
  switch (message.type) {
    case "heartbeat":
      return new Writer(0).writeTime(message.sendTimeMs).writeU64(BigInt(message.receivedBytes)).finish();
    case "subscribe":
      return new Writer(1)
        .writeU32(message.camera)
        .writeU32(message.subscription)
        .writeU8(message.isKeyframesOnly)
        .writeU8(message.isRecording)
        .writeU64(message.firstBlock)
        .writeTime(message.lookbackMs)
        .finish();
    case "unsubscribe":
      return new Writer(2).writeU32(message.camera).finish();
    case "archiveRequest": {
      const { query } = message;
      const isTimeline = false;
      const writer = new Writer(3)
        .writeU32(message.request)
        .writeU8(isTimeline)
        .writeU32(query.camera)
        .writeTime(query.beginUtcMs)
        .writeTime(query.endUtcMs)
        .writeU64(query.firstBlock)
        .writeU8(query.startsAtKeyframe)
        .writeU8(query.keyframeSpacingMs !== null);
      if (query.keyframeSpacingMs !== null) writer.writeTime(query.keyframeSpacingMs);
      return writer.finish();
    }
  }
}

function readBlock(reader: Reader): Block {
  const camera = reader.readU32();
  const id = reader.readU64();
  reader.consumeBytes(16); // The boot ID and the capture time on the camera's clock.
  const captureUtcMs = reader.readTime();
  const durationMs = reader.readU32() / 1000;
  reader.consumeBytes(2); // The frame count.
  return {
    camera,
    id,
    captureUtcMs,
    durationMs,
    isKeyframe: reader.readBool(),
    skippedCount: reader.readU16(),
    skippedCause: reader.readEnum(WIRE_CAUSES),
    media: reader.body,
  };
}

function readQuery(reader: Reader): ArchiveQuery {
  return {
    camera: reader.readU32(),
    beginUtcMs: reader.readTime(),
    endUtcMs: reader.readTime(),
    firstBlock: reader.readU64(),
    startsAtKeyframe: reader.readBool(),
    keyframeSpacingMs: reader.readBool() ? reader.readTime() : null,
  };
}

function readMessage(reader: Reader): GatewayMessage | null {
  switch (reader.readU8()) {
    case 4:
      return {
        type: "heartbeat",
        isIsolated: reader.readBool(),
        unreachableGateways: reader.readArray(reader.readU32),
      };
    case 5:
      return {
        type: "streamBlock",
        subscription: reader.readU32(),
        earliestCaptureTimeMs: reader.readTime(),
        minAgeMs: reader.readTime(),
        gapCause: reader.readEnum(WIRE_CAUSES),
        block: readBlock(reader),
      };
    case 6:
      return {
        type: "stallNotice",
        camera: reader.readU32(),
        subscription: reader.readU32(),
        cause: reader.readEnum(WIRE_CAUSES),
      };
    case 7:
      return { type: "archiveBlock", request: reader.readU32(), block: readBlock(reader) };
    case 8:
      return {
        type: "archivePageEnd",
        request: reader.readU32(),
        isComplete: reader.readEnum([true, false]),
        next: reader.readBool() ? readQuery(reader) : null,
      };
    default:
      return null;
  }
}

/** Returns null if `frame` is malformed or has another version. */
export function parseMessage(frame: ArrayBuffer): GatewayMessage | null {
  try {
    const reader = new Reader(frame);
    const message = reader.readU8() === PROTOCOL_VERSION ? readMessage(reader) : null;
    return reader.isAtEnd ? message : null;
  } catch (error) {
    if (error instanceof RangeError) return null;
    throw error;
  }
}
