import type { Page } from "playwright-core";
import { parseMessage } from "../../src/stream/messages";

const MESSAGE_TYPE_OFFSET = 5;
const RECEIVED_BYTES_OFFSET = 14;

/**
 * Passes the gateways' messages to the page through `forward`, which a test may replace. To lose media, it calls `drop`:
 * a gateway stops sending once too many bytes are unacknowledged.
 */
export class StreamProxy {
  forward: (frame: Buffer, send: () => void, drop: () => void) => void = (_, send) => send();
  readonly connections: { url: string; hasCarriedVideo: boolean; close: () => Promise<void> }[] = [];

  readonly install = (page: Page) =>
    page.routeWebSocket(/\/api\/v1\/stream/, (socket) => {
      const server = socket.connectToServer();
      const connection = { url: socket.url(), hasCarriedVideo: false, close: () => socket.close() };
      this.connections.push(connection);
      let droppedBytes = 0n;
      socket.onMessage((message) => {
        const frame = Buffer.from(message);
        const isHeartbeat = frame[MESSAGE_TYPE_OFFSET] === 0;
        if (isHeartbeat)
          frame.writeBigUInt64LE(frame.readBigUInt64LE(RECEIVED_BYTES_OFFSET) + droppedBytes, RECEIVED_BYTES_OFFSET);
        server.send(frame);
      });
      server.onMessage((frame) => {
        const drop = () => void (droppedBytes += BigInt(readStreamMedia(frame as Buffer)!.block.media.length));
        connection.hasCarriedVideo ||= readStreamMedia(frame as Buffer) !== null;
        this.forward(frame as Buffer, () => socket.send(frame), drop);
      });
    });
}

export function readStreamMedia(frame: Buffer) {
  const message = parseMessage(new Uint8Array(frame).buffer);
  return message?.type === "streamMedia" ? message : null;
}
