import {
  type ClientMessage,
  encodeMessage,
  type GatewayHeartbeat,
  type GatewayMessage,
  parseMessage,
} from "./messages";

/** Three heartbeat intervals. */
const RESPONSE_TIMEOUT_MS = 300;
/** Whatever is still in transit after this long is too old to show. */
const SILENCE_TIMEOUT_MS = 3000;
/** Leaves time for a TLS handshake on a slow link. */
const CONNECT_TIMEOUT_MS = 10_000;
const REDIAL_DELAY_MS = 1000;
const ACK_INTERVAL_BYTES = 64 << 10;
/** The active gateway and one standby. */
const TARGET_LINK_COUNT = 2;

export interface GatewayAddress {
  origin: string;
  /** As in GatewayHeartbeat.unreachableGateways; -1 if the origin is not one of the configured gateway URLs. */
  index: number;
}

export type Socket = Pick<WebSocket, "send" | "close" | "onopen" | "onmessage" | "onclose">;

export interface Transport {
  getNowMs(): number;
  openSocket(origin: string): Socket;
}

export interface SelectorListener {
  /** A connection without subscriptions has become the active one. */
  handleActivation(): void;
  handleMessage(message: Exclude<GatewayMessage, GatewayHeartbeat>): void;
}

class Link {
  socket: Socket | null = null;
  heartbeat: GatewayHeartbeat | null = null;
  dialTimeMs = -Infinity;
  lastInputTimeMs = 0;
  receivedBytes = 0;
  ackedBytes = 0;

  constructor(readonly address: GatewayAddress) {}

  isResponsive(nowMs: number): boolean {
    return this.heartbeat !== null && nowMs - this.lastInputTimeMs < RESPONSE_TIMEOUT_MS;
  }

  isHealthy(nowMs: number): boolean {
    return this.isResponsive(nowMs) && this.heartbeat?.isIsolated === false;
  }

  sendHeartbeat(nowMs: number): void {
    this.ackedBytes = this.receivedBytes;
    this.socket?.send(encodeMessage({ type: "heartbeat", sendTimeMs: nowMs, receivedBytes: this.receivedBytes }));
  }

  close(): void {
    if (this.socket) {
      this.socket.onopen = this.socket.onmessage = this.socket.onclose = null;
      this.socket.close();
    }
    this.socket = this.heartbeat = null;
    this.receivedBytes = this.ackedBytes = 0;
  }
}

/** Keeps one active connection and an idle standby, and replaces the active one when it fails. */
export class GatewaySelector {
  private readonly links: Link[];
  private active: Link | null = null;
  private readonly startTimeMs: number;
  private lastPollTimeMs: number;
  private lastActiveInputTimeMs: number;

  /** `addresses` is in order of preference. */
  constructor(
    addresses: GatewayAddress[],
    private readonly transport: Transport,
    private readonly listener: SelectorListener,
  ) {
    this.links = addresses.map((address) => new Link(address));
    this.startTimeMs = this.lastPollTimeMs = this.lastActiveInputTimeMs = transport.getNowMs();
  }

  getActive(): GatewayAddress | null {
    return this.active?.heartbeat ? this.active.address : null;
  }

  getSilenceMs(): number {
    return this.transport.getNowMs() - this.lastActiveInputTimeMs;
  }

  send(message: ClientMessage): void {
    if (this.active?.heartbeat) this.active.socket?.send(encodeMessage(message));
  }

  poll(): void {
    const nowMs = this.transport.getNowMs();
    this.discountOwnPause(nowMs);
    this.maintainLinks(nowMs);
    const replacement = this.chooseReplacement(nowMs);
    if (!replacement) return;
    // Closing the old connection ends its subscriptions and discards its backlog.
    this.active?.close();
    this.active = replacement;
    this.lastActiveInputTimeMs = nowMs;
    this.listener.handleActivation();
  }

  close(): void {
    for (const link of this.links) this.closeLink(link);
  }

  /** Time in which this page did not run is not a gateway's silence. */
  private discountOwnPause(nowMs: number): void {
    const pauseMs = nowMs - this.lastPollTimeMs;
    this.lastPollTimeMs = nowMs;
    if (pauseMs < RESPONSE_TIMEOUT_MS) return;
    this.lastActiveInputTimeMs = Math.min(nowMs, this.lastActiveInputTimeMs + pauseMs);
    for (const link of this.links) link.lastInputTimeMs = Math.min(nowMs, link.lastInputTimeMs + pauseMs);
  }

  /** Dials gateways in order of preference until TARGET_LINK_COUNT of them respond. */
  private maintainLinks(nowMs: number): void {
    let usableCount = 0;
    for (const link of this.links) {
      const isNeeded = usableCount < TARGET_LINK_COUNT || link === this.active;
      const isExpired = nowMs - link.lastInputTimeMs >= (link.heartbeat ? SILENCE_TIMEOUT_MS : CONNECT_TIMEOUT_MS);
      if (link.socket && (!isNeeded || isExpired)) this.closeLink(link);
      if (!link.socket && isNeeded && nowMs - link.dialTimeMs >= REDIAL_DELAY_MS) this.dialLink(nowMs, link);
      if (link.isHealthy(nowMs) || nowMs - this.startTimeMs < RESPONSE_TIMEOUT_MS) ++usableCount;
    }
  }

  private dialLink(nowMs: number, link: Link): void {
    link.dialTimeMs = link.lastInputTimeMs = nowMs;
    link.socket = this.transport.openSocket(link.address.origin);
    link.socket.onopen = () => link.sendHeartbeat(this.transport.getNowMs());
    link.socket.onmessage = (event: MessageEvent<ArrayBuffer>) => this.handleFrame(link, event.data);
    link.socket.onclose = () => {
      this.closeLink(link);
      this.poll();
    };
  }

  private closeLink(link: Link): void {
    if (link === this.active) this.active = null;
    link.close();
  }

  private handleFrame(link: Link, frame: ArrayBuffer): void {
    const message = parseMessage(frame);
    if (!message) return;
    const nowMs = this.transport.getNowMs();
    link.lastInputTimeMs = nowMs;
    if (link === this.active) this.lastActiveInputTimeMs = nowMs;
    if (message.type === "heartbeat") {
      link.heartbeat = message;
      link.sendHeartbeat(nowMs);
      // Timers are throttled in a hidden tab, but messages are not.
      this.poll();
      return;
    }
    if ("block" in message) link.receivedBytes += message.block.media.length;
    if (link.receivedBytes - link.ackedBytes >= ACK_INTERVAL_BYTES) link.sendHeartbeat(nowMs);
    if (link === this.active) this.listener.handleMessage(message);
  }

  /** Returns undefined to keep the active link. */
  private chooseReplacement(nowMs: number): Link | undefined {
    const { active, links } = this;
    const healthy = links.find((link) => link.isHealthy(nowMs));
    if (active && !this.isConfirmedDown(nowMs, active)) return active.heartbeat?.isIsolated ? healthy : undefined;
    const best = healthy ?? links.find((link) => link.isResponsive(nowMs));
    const isWaitingForPreferred = best !== links[0] && nowMs - this.startTimeMs < RESPONSE_TIMEOUT_MS;
    return isWaitingForPreferred ? undefined : best;
  }

  private isConfirmedDown(nowMs: number, link: Link): boolean {
    const reportsUnreachable = (other: Link): boolean =>
      other.isResponsive(nowMs) && other.heartbeat?.unreachableGateways.includes(link.address.index) === true;
    return !link.isResponsive(nowMs) && this.links.some(reportsUnreachable);
  }
}
