// Runs tests/client/vectors.json, which the C++ client must pass too.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { it } from "node:test";
import type { StreamEvent } from "../../src/stream/cursor";
import { NO_OPTIONS, type StreamKind, WIRE_CAUSES, type WireCause } from "../../src/stream/messages";
import { ViewerClient } from "../../src/stream/viewer_client";
import { encodeFrame, encodeInteger, FakeSocket } from "../support/fake_gateway";

const CAMERA = 3;
const FRAME_COUNT = 3;
const RECORD_BYTES = 10;
const MEDIA = Array.from({ length: FRAME_COUNT * RECORD_BYTES }, (_, index) => index);

interface MediaInput {
  block: number;
  capture_ms: number;
  stream?: StreamKind;
  frame_index?: number;
  first_frame?: number;
  duration_ms?: number;
  min_age_ms?: number;
  is_keyframe?: boolean;
  gap_cause?: WireCause;
  skipped_count?: number;
  skipped_cause?: WireCause;
}

interface Step {
  at_ms: number;
  gateway?: number;
  subscribe?: Partial<Record<"has_early_frames" | "has_recovered_blocks" | "has_substream", boolean>>;
  unsubscribe?: boolean;
  media?: MediaInput;
  start?: { block: number; latest_capture_ms: number };
  stall?: WireCause;
  location?: number;
  unreachable_gateways?: number[];
  state?: string;
  expected?: string[];
}

const encodeU32 = (value: number) => encodeInteger(value, 4);
const encodeCause = (cause: WireCause = "radio_loss") => WIRE_CAUSES.indexOf(cause);

function encodeMedia(subscription: number, input: MediaInput) {
  const isComplete = input.frame_index === undefined;
  const firstFrame = input.frame_index ?? input.first_frame ?? 0;
  const frameCount = isComplete ? FRAME_COUNT : firstFrame + 1;
  const header = [
    [1, 11, ...encodeU32(subscription), Number(input.stream === "substream"), Number(isComplete)],
    encodeU32(firstFrame * RECORD_BYTES),
    [0, input.capture_ms, input.min_age_ms ?? 0].flatMap((timeMs) => encodeInteger(timeMs * 1000, 8)),
    [encodeCause(input.gap_cause), ...encodeU32(CAMERA), ...encodeInteger(input.block, 8), ...encodeInteger(0, 24)],
    [...encodeU32((input.duration_ms ?? 500) * 1000), ...encodeInteger(frameCount, 2), Number(input.is_keyframe ?? 0)],
    [...encodeInteger(input.skipped_count ?? 0, 2), encodeCause(input.skipped_cause)],
  ];
  return encodeFrame(header.flat(), MEDIA.slice(firstFrame * RECORD_BYTES, frameCount * RECORD_BYTES));
}

function describeEvent(event: StreamEvent, stream: StreamKind) {
  if (event.type === "missing") return `missing ${stream} ${event.first}-${event.last} ${event.cause}`;
  if (event.type === "stall")
    return stream === "main" ? `stall main ${event.first} ${event.cause}` : `idle substream ${event.first}`;
  if (event.type === "earlyFrame") return `frame ${stream} ${event.block.id}.${event.block.frameCount - 1}`;
  assert.deepEqual([...event.block.media], MEDIA);
  return `${event.type} ${stream} ${event.block.id}`;
}

class VectorRunner {
  private nowMs = 0;
  private cancelSubscription?: () => void;
  private subscription = 0;
  private readonly outputs: string[] = [];
  private readonly gateways: { state: string; unreachable: number[]; socket?: FakeSocket; isConnected?: boolean }[];
  private readonly client: ViewerClient;

  constructor(gatewayCount: number) {
    this.gateways = Array.from({ length: gatewayCount }, () => ({ state: "up", unreachable: [] }));
    this.client = new ViewerClient(
      this.gateways.map((_, index) => ({ origin: String(index), index })),
      { getNowMs: () => this.nowMs, openSocket: (origin) => this.openSocket(Number(origin)) },
    );
  }

  runStep(step: Step) {
    while (this.nowMs < step.at_ms) this.advanceTime();
    this.applyInput(step);
    this.client.poll();
    if (step.expected) assert.deepEqual(this.outputs.splice(0), step.expected, JSON.stringify(step));
  }

  private openSocket(index: number) {
    const socket = new FakeSocket();
    socket.send = (frame) => {
      FakeSocket.prototype.send.call(socket, frame);
      const type = socket.sent.at(-1)![1];
      if (type === 2) this.outputs.push(`unsubscribe gateway=${index}`);
      if (type !== 10) return;
      const { id, firstBlock, offset } = socket.listSubscriptions().at(-1)!;
      this.subscription = id;
      this.outputs.push(`subscribe gateway=${index} block=${firstBlock} offset=${offset}`);
    };
    Object.assign(this.gateways[index]!, { socket, isConnected: false });
    return socket;
  }

  private advanceTime() {
    this.client.poll();
    this.nowMs += 10;
    for (const gateway of this.gateways) {
      const { socket, state, unreachable, isConnected } = gateway;
      if (state === "down") socket?.onclose?.();
      if (!socket || state !== "up" || (isConnected && this.nowMs % 100 !== 0)) continue;
      gateway.isConnected = true;
      socket.receive(encodeFrame([1, 4, 0, ...[unreachable.length, ...unreachable].flatMap(encodeU32)]));
    }
  }

  private applyInput(step: Step) {
    const gateway = this.gateways[step.gateway ?? 0]!;
    if (step.unsubscribe) this.cancelSubscription?.();
    if (step.subscribe) {
      const options = {
        ...NO_OPTIONS,
        hasMainStream: true,
        hasEarlyFrames: step.subscribe.has_early_frames ?? false,
        hasRecoveredBlocks: step.subscribe.has_recovered_blocks ?? false,
        hasSubstream: step.subscribe.has_substream ?? false,
      };
      const subscription = this.client.subscribe(CAMERA, options, (event, stream) =>
        this.outputs.push(describeEvent(event, stream)),
      );
      this.cancelSubscription = () => {
        this.client.unsubscribe(subscription);
      };
    }
    const ids = [CAMERA, this.subscription].flatMap(encodeU32);
    if (step.start) {
      const fields = [step.start.block, step.start.latest_capture_ms * 1000].flatMap((value) =>
        encodeInteger(value, 8),
      );
      gateway.socket?.receive(encodeFrame([1, 15, ...ids, 0, ...fields]));
    }
    if (step.media) gateway.socket?.receive(encodeMedia(this.subscription, step.media));
    if (step.stall) gateway.socket?.receive(encodeFrame([1, 6, ...ids, encodeCause(step.stall)]));
    if (step.location !== undefined) gateway.socket?.receive(encodeFrame([1, 12, ...ids, ...encodeU32(step.location)]));
    gateway.unreachable = step.unreachable_gateways ?? gateway.unreachable;
    gateway.state = step.state ?? gateway.state;
    if (gateway.state === "down") gateway.socket?.onclose?.();
  }
}

const { cases } = JSON.parse(readFileSync(new URL("../../../tests/client/vectors.json", import.meta.url), "utf8")) as {
  cases: { name: string; gateway_count: number; steps: Step[] }[];
};
assert.ok(cases.length > 0);
for (const { name, gateway_count, steps } of cases) {
  it(name, () => {
    const runner = new VectorRunner(gateway_count);
    for (const step of steps) runner.runStep(step);
  });
}
