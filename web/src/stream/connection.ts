import {
  type ClientMessage,
  encodeMessage,
  type GatewayHeartbeat,
  type GatewayMessage,
  parseMessage,
} from "./messages";
import type { PathMonitor } from "./path_monitor";

/** Three heartbeat intervals. */
export const RESPONSE_TIMEOUT_MS = 300;
/** On a slow line, the gateway's heartbeats wait behind archive pages for longer than its timeout. */
const MAX_HEARTBEAT_INTERVAL_MS = 1000;
const ACK_INTERVAL_BYTES = 64 << 10;

export interface GatewayAddress {
  origin: string;
  /**
   * The gateway's ID, as in GatewayHeartbeat.unreachableGateways. Until the gateway states it, this is the origin's index
   * in the configured gateway URLs, or -1.
   */
  index: number;
  /** The gateway has answered on some connection, so it has stated its ID if it ever does. */
  isIdentified?: boolean;
}

export type Socket = Pick<WebSocket, "send" | "close" | "onopen" | "onmessage" | "onclose">;

export interface Transport {
  getNowMs(): number;
  openSocket(origin: string): Socket;
}

export interface ConnectionListener {
  /** `silenceMs` is the time since the connection's previous message. */
  handleMessage(connection: Connection, message: GatewayMessage, silenceMs: number): void;
  handleClose(): void;
}

/** One WebSocket to a gateway, with its heartbeats and flow control. It is never reopened. */
export class Connection {
  isOpen = true;
  /** The gateway had answered, and then closed it. */
  isClosedByGateway = false;
  /** The latest one; null until the gateway has answered. */
  heartbeat: GatewayHeartbeat | null = null;
  lastInputTimeMs: number;
  /** Since when it has been responsive and its gateway not isolated; Infinity if it is not. */
  healthySinceMs = Infinity;
  /** Twice the time that the last message took, if it was large. The next one may be large too. */
  expectedSilenceMs = 0;
  /** The last message was a StreamStart, which a block follows at once. */
  private hasAnnouncedBlock = false;
  private firstSubscription: "none" | "sent" | "answered" = "none";
  private readonly socket: Socket;
  private receivedBytes = 0;
  private ackedBytes = 0;
  private heartbeatSendTimeMs = Infinity;

  constructor(
    readonly address: GatewayAddress,
    private readonly path: PathMonitor,
    private readonly transport: Transport,
    private readonly listener: ConnectionListener,
  ) {
    this.lastInputTimeMs = transport.getNowMs();
    this.socket = transport.openSocket(address.origin);
    this.socket.onopen = () => this.sendHeartbeat();
    this.socket.onmessage = (event: MessageEvent<ArrayBuffer>) => this.handleFrame(event.data);
    this.socket.onclose = () => {
      this.isClosedByGateway = this.heartbeat !== null;
      this.close();
      listener.handleClose();
    };
  }

  /** Whether silence probably means a large block. A browser does not report the progress of a message. */
  get isBlockInTransit(): boolean {
    return this.hasAnnouncedBlock || this.firstSubscription === "sent";
  }

  isResponsive(nowMs: number): boolean {
    return this.heartbeat !== null && nowMs - this.lastInputTimeMs < RESPONSE_TIMEOUT_MS;
  }

  /** Discards `message` unless the gateway has answered and the connection is open. */
  send(message: ClientMessage): void {
    if (!this.heartbeat) return;
    this.socket.send(encodeMessage(message));
    if (message.type === "subscribe" && this.firstSubscription === "none") this.firstSubscription = "sent";
  }

  /** Does nothing if `sizeBytes` is null. */
  sendProbe(sizeBytes: number | null): void {
    if (sizeBytes !== null) this.send({ type: "rateProbe", sizeBytes });
  }

  sendDueHeartbeat(nowMs: number): void {
    if (this.heartbeat && nowMs - this.heartbeatSendTimeMs >= MAX_HEARTBEAT_INTERVAL_MS) this.sendHeartbeat();
  }

  close(): void {
    this.socket.onopen = this.socket.onmessage = this.socket.onclose = null;
    this.socket.close();
    if (this.isOpen) this.path.resetConnection(this.transport.getNowMs());
    this.isOpen = false;
    this.heartbeat = null;
    this.healthySinceMs = Infinity;
  }

  private sendHeartbeat(): void {
    const { receivedBytes } = this;
    this.ackedBytes = receivedBytes;
    this.heartbeatSendTimeMs = this.transport.getNowMs();
    this.socket.send(encodeMessage({ type: "heartbeat", sendTimeMs: this.transport.getNowMs(), receivedBytes }));
  }

  private handleFrame(frame: ArrayBuffer): void {
    const message = parseMessage(frame);
    if (!message) return;
    const silenceMs = this.transport.getNowMs() - this.lastInputTimeMs;
    this.lastInputTimeMs += silenceMs;
    if ("block" in message) this.receivedBytes += message.block.media.length;
    if (message.type === "rateProbeReply") this.receivedBytes += message.paddingBytes;
    this.hasAnnouncedBlock = message.type === "streamStart";
    if ("block" in message || message.type === "stallNotice") this.firstSubscription = "answered";
    if (message.type === "identity") this.address.index = message.gateway;
    if (message.type === "heartbeat") {
      this.heartbeat = message;
      this.address.isIdentified = true;
    }
    if (message.type === "heartbeat" || this.receivedBytes - this.ackedBytes >= ACK_INTERVAL_BYTES)
      this.sendHeartbeat();
    if (message.type === "streamMedia") this.path.countVideo(message.block.media.length);
    if (message.type === "pathReport") this.path.handleReport(this.lastInputTimeMs, message);
    if (message.type === "rateProbeReply") this.sendProbe(this.path.handleReply(this.lastInputTimeMs, message));
    this.listener.handleMessage(this, message, silenceMs);
  }
}
