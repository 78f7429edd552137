// Plays deliveries of 500 ms blocks with 20 frames a second, as in tests/gateway/paced_wall.h, through a LivePlayer.
import { LivePlayer } from "../../src/video/live_player";
import { encodeFrame, encodeInteger, encodeRecord, FakeNetwork, FakeSurface, FIRST_ID } from "./fake_gateway";

export interface Delivery {
  timeMs: number;
  isSubstream: boolean;
  blockIndex: number;
  frameCount: number;
  isComplete: boolean;
}

const SPS = [0, 0, 0, 1, 0x67, 0x64, 0x00, 0x1f];
const encodeTime = (timeMs: number) => encodeInteger(timeMs * 1000, 8);

function encodeDelivery(subscription: number, { isSubstream, blockIndex, frameCount, isComplete }: Delivery) {
  const isKeyframe = blockIndex % (isSubstream ? 2 : 4) === 0;
  const records = Array.from({ length: frameCount }, (_, index) =>
    encodeRecord(0x24 | Number(isKeyframe && index === 0), (blockIndex * 10 + index) * 4500, SPS),
  );
  const firstIndex = isComplete ? 0 : frameCount - 1;
  const header = [
    [1, 11, ...encodeInteger(subscription, 4), Number(isSubstream), Number(isComplete)],
    [...encodeInteger(records.slice(0, firstIndex).flat().length, 4), ...encodeTime(firstIndex * 50)],
    [...encodeTime(blockIndex * 500), ...encodeTime(0), 4],
    [...encodeInteger(7, 4), ...encodeInteger(FIRST_ID + BigInt(blockIndex), 8), ...encodeInteger(0, 24)],
    [...encodeInteger(frameCount * 50_000, 4), ...encodeInteger(frameCount, 2), Number(isKeyframe), 0, 0, 1],
  ];
  return encodeFrame(header.flat(), records.slice(firstIndex).flat());
}

/** Measures from `beginTimeMs` to the last delivery, or until the tile gives up the main stream. */
export function replayDeliveries(deliveries: Delivery[], beginTimeMs: number) {
  const [network, surface] = [new FakeNetwork(), new FakeSurface()];
  network.runUntil(deliveries[0]!.timeMs - 100);
  const player = new LivePlayer(network.client, 7, surface, network.getNowMs);
  player.hasSubstream = true;
  const states: string[] = [];
  for (const delivery of deliveries) {
    network.runUntil(delivery.timeMs, () => {
      const { state } = player.renderFrame();
      if (network.nowMs >= beginTimeMs && state !== states.at(-1)) states.push(state);
    });
    const { id, hasMainStream } = network.socket.listSubscriptions().at(-1)!;
    if (!hasMainStream) break;
    network.socket.receive(encodeDelivery(id, delivery));
  }
  const times = surface.pictureTimes.filter((timeMs) => timeMs >= beginTimeMs);
  const capturedCount = (times.at(-1)! - beginTimeMs) / 50 + 1;
  return { shownCount: times.length, capturedCount, stateChangeCount: states.length - 1 };
}
