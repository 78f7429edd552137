// Gateways, a clock and WebCodecs in virtual time. Frames are encoded from the tables in docs/, independently of src/.
import type { Socket } from "../../src/stream/connection";
import { ViewerClient } from "../../src/stream/viewer_client";
import type { Surface } from "../../src/video/surface";

/** Beyond 2^53, like real block IDs. */
export const FIRST_ID = 400_000_000_000_000_001n;
export const BLOCK_MS = 200;
/** Bytes per second. */
const SLOW_RATE = 40_000;
const SPS = [0, 0, 0, 1, 0x67, 0x64, 0x00, 0x1f];

export function encodeInteger(value: number | bigint | boolean, byteCount: number) {
  return Array.from({ length: byteCount }, (_, index) => Number((BigInt(value) >> BigInt(8 * index)) & 255n));
}
const encodeTime = (timeMs: number) => encodeInteger(timeMs * 1000, 8);

export function encodeFrame(header: number[], body: number[] = []) {
  return new Uint8Array([...encodeInteger(header.length, 4), ...header, ...body]).buffer;
}

export function encodeRecord(flags: number, ticks: number, data: number[]) {
  return [flags, ...encodeInteger(data.length, 3), ...encodeInteger(ticks, 6), ...data];
}

export interface MediaOptions {
  stream?: "main" | "substream";
  /** The frames in the body. With `isEarly`, that is one frame. */
  frames?: number[];
  isEarly?: boolean;
  minAgeMs?: number;
  skippedCount?: number;
  skippedCause?: number;
  gapCause?: number;
  paddingBytes?: number;
  /** From each frame's decoding to its presentation. */
  presentationDelayMs?: number;
  /** Added to the block's date. */
  dateOffsetMs?: number;
  /** Added to its capture time on the client's clock. */
  clockOffsetMs?: number;
}

/**
 * Block `index` of camera 7 starts at index * BLOCK_MS, and has two frames. Every tenth of the main stream is a keyframe
 * block, and every fifth of the substream, which is captured 1 ms later.
 */
function encodeBlock(index: number, options: MediaOptions = {}) {
  const { frames = [0, 1], isEarly, skippedCount = 0, skippedCause = 1, paddingBytes = 0 } = options;
  const isKeyframe = index % (options.stream === "substream" ? 5 : 10) === 0;
  const frameCount = isEarly ? frames[0]! + 1 : 2;
  const header = [
    ...[
      encodeInteger(7, 4),
      encodeInteger(FIRST_ID + BigInt(index), 8),
      Array(16).fill(0),
      encodeTime(index * BLOCK_MS + (options.dateOffsetMs ?? 0)),
    ],
    ...[encodeInteger((frameCount * BLOCK_MS * 1000) / 2, 4), encodeInteger(frameCount, 2), [Number(isKeyframe)]],
    ...[encodeInteger(skippedCount, 2), [skippedCause]],
  ].flat();
  const ticks = index * BLOCK_MS * 90;
  const records = [
    encodeRecord(0x24 | Number(isKeyframe), ticks, SPS),
    encodeRecord(0x24, ticks + 9000, Array(1 + paddingBytes).fill(0)),
  ];
  for (const record of options.presentationDelayMs ? records : []) {
    record[0]! |= 2;
    record.splice(10, 0, ...encodeInteger(options.presentationDelayMs! * 90, 4));
  }
  return {
    header,
    body: frames.flatMap((frame) => records[frame]!),
    offset: records.slice(0, frames[0]).flat().length,
  };
}

export function encodeStreamMedia(subscription: number, index: number, options: MediaOptions = {}) {
  const { header, body, offset } = encodeBlock(index, options);
  const streamIndex = Number(options.stream === "substream");
  const prefix = [
    [1, 11, ...encodeInteger(subscription, 4), streamIndex, Number(!options.isEarly), ...encodeInteger(offset, 4)],
    encodeTime(options.isEarly ? (options.frames![0]! * BLOCK_MS) / 2 : 0),
    [
      ...encodeTime(index * BLOCK_MS + streamIndex + (options.clockOffsetMs ?? 0)),
      ...encodeTime(options.minAgeMs ?? 0),
      options.gapCause ?? 0,
    ],
  ];
  return encodeFrame([...prefix.flat(), ...header], body);
}

export class FakeSocket implements Socket {
  onopen: (() => void) | null = null;
  onclose: (() => void) | null = null;
  onmessage: ((event: MessageEvent) => void) | null = null;
  readonly sent: Buffer[] = [];
  isClosed = false;

  /** The RateProbe that has no reply yet. */
  probe: { sizeBytes: number; ageMs: number } | null = null;

  send(frame: unknown) {
    const header = Buffer.from(frame as ArrayBuffer).subarray(4);
    this.sent.push(header);
    if (header[1] === 18) this.probe = { sizeBytes: header.readUInt32LE(2), ageMs: 0 };
  }

  close() {
    this.isClosed = true;
  }

  receive(data: ArrayBuffer) {
    this.onmessage?.({ data } as MessageEvent);
  }

  listSubscriptions() {
    return this.sent
      .filter((header) => header[1] === 10)
      .map((header) => ({
        camera: header.readUInt32LE(2),
        id: header.readUInt32LE(6),
        firstBlock: header.readBigUInt64LE(17),
        offset: header.readUInt32LE(25),
        hasMainStream: header[14] === 1,
      }));
  }

  sendBlock(index: number, options?: MediaOptions) {
    this.receive(encodeStreamMedia(this.listSubscriptions().at(-1)!.id, index, options));
  }

  sendStall(cause: number) {
    this.receive(
      encodeFrame([1, 6, ...encodeInteger(7, 4), ...encodeInteger(this.listSubscriptions().at(-1)!.id, 4), cause]),
    );
  }

  sendLocation(gateway: number) {
    const fields = [7, this.listSubscriptions().at(-1)!.id, gateway];
    this.receive(encodeFrame([1, 12, ...fields.flatMap((value) => encodeInteger(value, 4))]));
  }

  /** Answers every new archive request from an archive that holds the blocks `indices`. */
  serveArchive(indices: number[]) {
    for (const query of this.sent.splice(0).filter((header) => header[1] === 3)) {
      const [beginMs, endMs] = [11, 19].map((offset) => Number(query.readBigInt64LE(offset)) / 1000);
      const later = indices.filter((index) => FIRST_ID + BigInt(index) >= query.readBigUInt64LE(27));
      const getDateMs = (index: number) => index * BLOCK_MS + (this.archiveOptions.get(index)?.dateOffsetMs ?? 0);
      const isAfterBegin = (index: number) => getDateMs(index) + BLOCK_MS > beginMs!;
      const first = later.find(isAfterBegin) ?? Infinity;
      const start = query[35] ? 10 * Math.floor(first / 10) : first;
      this.sendPage(
        later.filter((index) => index >= start && (index < first || isAfterBegin(index)) && getDateMs(index) < endMs!),
        true,
        query,
      );
    }
  }

  /** By the index of an archived block. */
  readonly archiveOptions = new Map<number, MediaOptions>();

  /** Answers `query`, by default the latest archive request, with its last page. */
  sendPage(indices: number[], isComplete = true, query = this.sent.findLast((header) => header[1] === 3)!) {
    const request = [...query.subarray(2, 6)];
    for (const { header, body } of indices.map((index) => encodeBlock(index, this.archiveOptions.get(index)))) {
      this.receive(encodeFrame([1, 7, ...request, ...header], body));
    }
    this.receive(encodeFrame([1, 8, ...request, Number(!isComplete), 0]));
  }
}

export class FakeSurface implements Surface {
  pictureTimeMs: number | null = null;
  readonly pictureTimes: number[] = [];
  offerPicture = (picture: VideoFrame) => void this.pictureTimes.push((this.pictureTimeMs = picture.timestamp / 1000));
  paint() {}
  clear = () => void (this.pictureTimeMs = null);
  close() {}
}

/** Gateways, and a client that is connected to them. */
export class FakeNetwork {
  nowMs = 0;
  readonly getNowMs = () => this.nowMs;
  readonly gateways;
  readonly client: ViewerClient;
  /** While set, decoders accept no frames. */
  isDecoderBusy = false;
  readonly decodedTimes: number[] = [];
  private readonly slowSockets = new Set<FakeSocket>();

  constructor(gatewayCount = 2) {
    this.gateways = Array.from({ length: gatewayCount }, () => ({
      socket: new FakeSocket(),
      isUp: true,
      isIsolated: false,
      /** These three are as in tests/client/failover_vectors.json. */
      isSlow: false,
      isLate: false,
      isRefusing: false,
      unreachable: [] as number[],
    }));
    const addresses = this.gateways.map((_, index) => ({ origin: String(index), index }));
    const openSocket = (origin: string) => (this.gateways[Number(origin)]!.socket = new FakeSocket());
    this.client = new ViewerClient(addresses, { getNowMs: this.getNowMs, openSocket });
    this.installWebCodecs();
    this.client.poll();
    this.sendHeartbeats();
  }

  get socket() {
    return this.gateways[Number(this.client.selector.active!.address.origin)]!.socket;
  }

  /** Advances in steps of 50 ms. */
  runUntil(timeMs: number, handleStep?: () => void) {
    while (this.nowMs < timeMs) {
      this.nowMs += 50;
      this.sendHeartbeats();
      this.client.poll();
      handleStep?.();
    }
  }

  private sendHeartbeats() {
    for (const { socket, isUp, isIsolated, isSlow, isLate, isRefusing, unreachable } of this.gateways) {
      if (!isUp) continue;
      const { probe } = socket;
      if (probe) probe.ageMs += 50;
      if (probe && (!isSlow || (probe.ageMs * SLOW_RATE) / 1000 >= probe.sizeBytes)) {
        socket.probe = null;
        socket.receive(encodeFrame([1, 19, ...encodeTime(0)], Array(isRefusing ? 0 : probe.sizeBytes).fill(0)));
      }
      const isInUse = this.client.selector.active !== null && socket === this.socket;
      const report = [encodeTime(this.nowMs - (isLate && isInUse ? 1000 : 0)), Number(isSlow && isInUse && !isLate)];
      if (isSlow || this.slowSockets.has(socket))
        socket.receive(
          encodeFrame([1, 17, ...report.flat(), ...[SLOW_RATE, SLOW_RATE].flatMap((value) => encodeInteger(value, 4))]),
        );
      if (isSlow) this.slowSockets.add(socket);
      const list = [unreachable.length, ...unreachable].flatMap((value) => encodeInteger(value, 4));
      socket.receive(encodeFrame([1, 4, Number(isIsolated), ...list]));
    }
  }

  private installWebCodecs() {
    const { decodedTimes } = this;
    const getQueueSize = () => (this.isDecoderBusy ? Infinity : 0);
    class FakeDecoder {
      state = "configured";
      constructor(private readonly init: VideoDecoderInit) {}
      get decodeQueueSize() {
        return getQueueSize();
      }
      configure() {}
      close() {}
      async flush() {}
      decode(chunk: VideoFrame) {
        decodedTimes.push(chunk.timestamp / 1000);
        this.init.output({ ...chunk, close() {} });
      }
    }
    Object.assign(globalThis, { VideoDecoder: FakeDecoder, EncodedVideoChunk: Object });
  }
}
