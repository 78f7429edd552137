// The viewer protocol of docs/wired-protocol.md. Times and durations are in milliseconds on this side.

const PROTOCOL_VERSION = 1;
const MAX_CLIENT_MESSAGE_BYTES = 128;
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
  "login_rejected",
  "source_late",
  "reserve",
  "reserve_waking",
] as const;
export type WireCause = (typeof WIRE_CAUSES)[number];

export const isReserveCause = (cause: string | null): boolean => cause === "reserve" || cause === "reserve_waking";

/** In wire order. */
export const STREAM_KINDS = ["main", "substream"] as const;
export type StreamKind = (typeof STREAM_KINDS)[number];

export interface Block {
  camera: number;
  id: bigint;
  captureUtcMs: number;
  durationMs: number;
  frameCount: number;
  isKeyframe: boolean;
  skippedCount: number;
  skippedCause: WireCause;
  media: Uint8Array;
}

/** Whether the date of an archived block may be off by over 1 s. See "Record" in docs/disk-format.md. */
export function hasEstimatedDate(block: Block): boolean {
  return block.skippedCause === "slow_connection";
}

export interface ArchiveQuery {
  camera: number;
  beginUtcMs: number;
  endUtcMs: number;
  firstBlock: bigint;
  startsAtKeyframe: boolean;
  keyframeSpacingMs: number | null;
}

/** In wire order. */
export const NO_OPTIONS = {
  isKeyframesOnly: false,
  /** Does not give the camera priority in the mesh. */
  isRecording: false,
  hasEarlyFrames: false,
  hasRecoveredBlocks: false,
  hasMainStream: false,
  hasSubstream: false,
  /** Asks the camera for its substream even while the main stream gets through. */
  requestsSubstream: false,
};
export type SubscriptionOptions = typeof NO_OPTIONS;

export interface StreamPosition {
  /** The first block that the client lacks. */
  block: bigint;
  /** How many of its media bytes the client holds. */
  offset: number;
}

export interface Subscribe {
  type: "subscribe";
  camera: number;
  subscription: number;
  options: SubscriptionOptions;
  /** In the order of STREAM_KINDS. */
  positions: StreamPosition[];
  lookbackMs: number;
}

export type ClientMessage =
  | { type: "heartbeat"; sendTimeMs: number; receivedBytes: number }
  | Subscribe
  | { type: "unsubscribe"; camera: number }
  | { type: "rateProbe"; sizeBytes: number }
  | { type: "archiveRequest"; request: number; query: ArchiveQuery };

export interface GatewayHeartbeat {
  type: "heartbeat";
  isIsolated: boolean;
  unreachableGateways: number[];
}

export interface PathReport {
  type: "pathReport";
  sendTimeMs: number;
  isSlow: boolean;
  bytesPerSecond: number;
  unackedBytes: number;
}

export interface RateProbeReply {
  type: "rateProbeReply";
  roundTripMs: number;
  paddingBytes: number;
}

export interface StreamMedia {
  type: "streamMedia";
  subscription: number;
  stream: StreamKind;
  /** Otherwise it is one early frame. */
  isComplete: boolean;
  /** Where `block.media` starts in the whole block's media. */
  offset: number;
  captureOffsetMs: number;
  earliestCaptureTimeMs: number;
  minAgeMs: number;
  gapCause: WireCause;
  block: Block;
}

export interface StreamStart {
  type: "streamStart";
  camera: number;
  subscription: number;
  stream: StreamKind;
  firstBlock: bigint;
  latestCaptureTimeMs: number;
}

export type GatewayMessage =
  | GatewayHeartbeat
  | PathReport
  | RateProbeReply
  | { type: "identity"; gateway: number }
  | StreamMedia
  | StreamStart
  | { type: "cameraLocation"; camera: number; subscription: number; gateway: number }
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
  /** Later versions may add causes, all of which arise at the camera. */
  readCause = (): WireCause => WIRE_CAUSES[this.readU8()] ?? "camera_silent";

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
    case "subscribe": {
      const writer = new Writer(10).writeU32(message.camera).writeU32(message.subscription);
      for (const name of Object.keys(NO_OPTIONS)) writer.writeU8(message.options[name as keyof SubscriptionOptions]);
      for (const { block, offset } of message.positions) writer.writeU64(block).writeU32(offset);
      return writer.writeTime(message.lookbackMs).finish();
    }
    case "unsubscribe":
      return new Writer(2).writeU32(message.camera).finish();
    case "rateProbe":
      return new Writer(18).writeU32(message.sizeBytes).finish();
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
  return {
    camera,
    id,
    captureUtcMs,
    durationMs,
    frameCount: reader.readU16(),
    isKeyframe: reader.readBool(),
    skippedCount: reader.readU16(),
    skippedCause: reader.readCause(),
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
    case 6:
      return {
        type: "stallNotice",
        camera: reader.readU32(),
        subscription: reader.readU32(),
        cause: reader.readCause(),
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
    case 11:
      return {
        type: "streamMedia",
        subscription: reader.readU32(),
        stream: reader.readEnum(STREAM_KINDS),
        isComplete: reader.readBool(),
        offset: reader.readU32(),
        captureOffsetMs: reader.readTime(),
        earliestCaptureTimeMs: reader.readTime(),
        minAgeMs: reader.readTime(),
        gapCause: reader.readCause(),
        block: readBlock(reader),
      };
    case 12:
      return {
        type: "cameraLocation",
        camera: reader.readU32(),
        subscription: reader.readU32(),
        gateway: reader.readU32(),
      };
    case 14:
      return { type: "identity", gateway: reader.readU32() };
    case 15:
      return {
        type: "streamStart",
        camera: reader.readU32(),
        subscription: reader.readU32(),
        stream: reader.readEnum(STREAM_KINDS),
        firstBlock: reader.readU64(),
        latestCaptureTimeMs: reader.readTime(),
      };
    case 17:
      return {
        type: "pathReport",
        sendTimeMs: reader.readTime(),
        isSlow: reader.readBool(),
        bytesPerSecond: reader.readU32(),
        unackedBytes: reader.readU32(),
      };
    case 19:
      return { type: "rateProbeReply", roundTripMs: reader.readTime(), paddingBytes: reader.body.length };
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
