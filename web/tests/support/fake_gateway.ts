// Gateways, a clock and WebCodecs in virtual time. Frames are encoded from the tables in docs/, independently of src/.
import type { Socket } from "../../src/stream/gateway_selector";
import { ViewerClient } from "../../src/stream/viewer_client";
import type { Surface } from "../../src/video/surface";

/** Beyond 2^53, like real block IDs. */
export const FIRST_ID = 400_000_000_000_000_001n;
export const BLOCK_MS = 200;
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

/** Block `index` of camera 7 starts at index * BLOCK_MS, and has two frames. Every tenth is a keyframe block. */
function encodeBlockMessage(prefix: number[], index: number, skippedCount = 0) {
  const isKeyframe = index % 10 === 0;
  const header = [
    ...[
      encodeInteger(7, 4),
      encodeInteger(FIRST_ID + BigInt(index), 8),
      Array(16).fill(0),
      encodeTime(index * BLOCK_MS),
    ],
    ...[
      encodeInteger(BLOCK_MS * 1000, 4),
      encodeInteger(2, 2),
      [Number(isKeyframe)],
      encodeInteger(skippedCount, 2),
      [1],
    ],
  ].flat();
  const ticks = index * BLOCK_MS * 90;
  const body = [...encodeRecord(0x24 | Number(isKeyframe), ticks, SPS), ...encodeRecord(0x24, ticks + 9000, [0])];
  return encodeFrame([...prefix, ...header], body);
}

export function encodeStreamBlock(subscription: number, index: number, { minAgeMs = 0, skippedCount = 0 } = {}) {
  const prefix = [1, 5, ...encodeInteger(subscription, 4), ...encodeTime(index * BLOCK_MS), ...encodeTime(minAgeMs), 0];
  return encodeBlockMessage(prefix, index, skippedCount);
}

export class FakeSocket implements Socket {
  onopen: (() => void) | null = null;
  onclose: (() => void) | null = null;
  onmessage: ((event: MessageEvent) => void) | null = null;
  readonly sent: Buffer[] = [];
  isClosed = false;

  send(frame: unknown) {
    this.sent.push(Buffer.from(frame as ArrayBuffer).subarray(4));
  }

  close() {
    this.isClosed = true;
  }

  receive(data: ArrayBuffer) {
    this.onmessage?.({ data } as MessageEvent);
  }

  listSubscriptions() {
    return this.sent
      .filter((header) => header[1] === 1)
      .map((header) => ({
        camera: header.readUInt32LE(2),
        id: header.readUInt32LE(6),
        firstBlock: header.readBigUInt64LE(12),
      }));
  }

  sendBlock(index: number, options?: Parameters<typeof encodeStreamBlock>[2]) {
    this.receive(encodeStreamBlock(this.listSubscriptions().at(-1)!.id, index, options));
  }

  sendStall(cause: number) {
    this.receive(
      encodeFrame([1, 6, ...encodeInteger(7, 4), ...encodeInteger(this.listSubscriptions().at(-1)!.id, 4), cause]),
    );
  }

  /** Answers the latest archive request with its last page. */
  sendPage(indices: number[], isComplete = true) {
    const request = [...this.sent.findLast((header) => header[1] === 3)!.subarray(2, 6)];
    for (const index of indices) this.receive(encodeBlockMessage([1, 7, ...request], index));
    this.receive(encodeFrame([1, 8, ...request, Number(!isComplete), 0]));
  }
}

export class FakeSurface implements Surface {
  pictureTimeMs: number | null = null;
  readonly pictureTimes: number[] = [];
  offerPicture = (picture: VideoFrame) => void this.pictureTimes.push((this.pictureTimeMs = picture.timestamp / 1000));
  paint() {}
  close() {}
}

/** Two gateways and a client that is connected to both. */
export class FakeNetwork {
  nowMs = 0;
  readonly getNowMs = () => this.nowMs;
  readonly gateways = [0, 1].map(() => ({
    socket: new FakeSocket(),
    isUp: true,
    isIsolated: false,
    unreachable: [] as number[],
  }));
  readonly client: ViewerClient;
  /** While set, decoders accept no frames. */
  isDecoderBusy = false;

  constructor() {
    const addresses = this.gateways.map((_, index) => ({ origin: String(index), index }));
    const openSocket = (origin: string) => (this.gateways[Number(origin)]!.socket = new FakeSocket());
    this.client = new ViewerClient(addresses, { getNowMs: this.getNowMs, openSocket });
    this.installWebCodecs();
    this.client.selector.poll();
    this.sendHeartbeats();
  }

  get socket() {
    return this.gateways[this.client.selector.getActive()!.index]!.socket;
  }

  /** Advances in steps of 50 ms. */
  runUntil(timeMs: number, handleStep?: () => void) {
    while (this.nowMs < timeMs) {
      this.nowMs += 50;
      this.sendHeartbeats();
      this.client.selector.poll();
      handleStep?.();
    }
  }

  private sendHeartbeats() {
    for (const { socket, isUp, isIsolated, unreachable } of this.gateways) {
      const list = [unreachable.length, ...unreachable].flatMap((value) => encodeInteger(value, 4));
      if (isUp) socket.receive(encodeFrame([1, 4, Number(isIsolated), ...list]));
    }
  }

  private installWebCodecs() {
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
        this.init.output(chunk);
      }
    }
    Object.assign(globalThis, { VideoDecoder: FakeDecoder, EncodedVideoChunk: Object });
  }
}
