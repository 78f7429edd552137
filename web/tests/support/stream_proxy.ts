import type { Page } from "playwright-core";
import { parseMessage } from "../../src/stream/messages";

/** Passes the gateways' messages to the page through `forward`, which a test may replace. */
export class StreamProxy {
  forward = (_frame: Buffer, send: () => void) => send();
  readonly connections: { url: string; hasCarriedVideo: boolean; close: () => Promise<void> }[] = [];

  readonly install = (page: Page) =>
    page.routeWebSocket(/\/api\/v1\/stream/, (socket) => {
      const server = socket.connectToServer();
      const connection = { url: socket.url(), hasCarriedVideo: false, close: () => socket.close() };
      this.connections.push(connection);
      server.onMessage((frame) => {
        connection.hasCarriedVideo ||= readStreamMedia(frame as Buffer) !== null;
        this.forward(frame as Buffer, () => socket.send(frame));
      });
    });
}

export function readStreamMedia(frame: Buffer) {
  const message = parseMessage(new Uint8Array(frame).buffer);
  return message?.type === "streamMedia" ? message : null;
}
