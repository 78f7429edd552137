import { StreamCursor, type Verdict } from "./cursor";
import { type GatewayAddress, GatewaySelector, type SelectorListener, type Transport } from "./gateway_selector";
import type { ArchiveQuery, Block, GatewayMessage, StreamBlock, SubscriptionOptions, WireCause } from "./messages";

/** After this long without a message, every subscription is stalled. */
const NO_GATEWAY_TIMEOUT_MS = 1500;

export type BlockHandler = (message: StreamBlock, verdict: Verdict) => void;

export interface ArchivePage {
  blocks: Block[];
  /** False if too few archive nodes answered to rule out other footage. */
  isComplete: boolean;
  next: ArchiveQuery | null;
}

interface ArchiveRequest {
  query: ArchiveQuery;
  blocks: Block[];
  handlePage: (page: ArchivePage) => void;
}

/** Carries all subscriptions and archive reads of the page on one connection, and repeats them after a failover. */
export class ViewerClient implements SelectorListener {
  readonly selector: GatewaySelector;
  private readonly subscriptions = new Map<number, { cursor: StreamCursor; handleBlock: BlockHandler }>();
  private readonly requests = new Map<number, ArchiveRequest>();
  private nextId = 1;
  private hasConnected = false;

  constructor(
    addresses: GatewayAddress[],
    private readonly transport: Transport,
  ) {
    this.selector = new GatewaySelector(addresses, transport, this);
  }

  get isDisconnected(): boolean {
    return this.selector.getSilenceMs() >= NO_GATEWAY_TIMEOUT_MS;
  }

  /** Replaces any subscription to `camera`. */
  subscribe(camera: number, options: SubscriptionOptions, handleBlock: BlockHandler, firstBlock = 0n): StreamCursor {
    const nowMs = this.transport.getNowMs();
    const cursor = new StreamCursor(nowMs, camera, this.nextId++, options, firstBlock);
    this.subscriptions.set(camera, { cursor, handleBlock });
    this.selector.send(cursor.makeRequest(nowMs));
    return cursor;
  }

  /** Does nothing if a later subscription has replaced `cursor`. */
  unsubscribe(cursor: StreamCursor): void {
    if (this.subscriptions.get(cursor.camera)?.cursor !== cursor) return;
    this.subscriptions.delete(cursor.camera);
    this.selector.send({ type: "unsubscribe", camera: cursor.camera });
  }

  /** Adds the stalls that no gateway can report to those of `cursor`. */
  findStallCause(cursor: StreamCursor): WireCause | null {
    if (this.isDisconnected) return "gateway_failover";
    if (!cursor.isOverdue(this.transport.getNowMs())) return cursor.stallCause;
    return this.selector.getActive() ? "slow_connection" : "gateway_failover";
  }

  /** Returns a function that cancels the request. */
  readArchivePage(query: ArchiveQuery, handlePage: (page: ArchivePage) => void): () => void {
    const request = this.nextId++;
    this.requests.set(request, { query, blocks: [], handlePage });
    this.selector.send({ type: "archiveRequest", request, query });
    return () => this.requests.delete(request);
  }

  handleActivation(): void {
    const nowMs = this.transport.getNowMs();
    for (const { cursor } of this.subscriptions.values()) {
      if (this.hasConnected) cursor.markFailover(nowMs);
      this.selector.send(cursor.makeRequest(nowMs));
    }
    for (const [request, entry] of this.requests) {
      entry.blocks = [];
      this.selector.send({ type: "archiveRequest", request, query: entry.query });
    }
    this.hasConnected = true;
  }

  handleMessage(message: GatewayMessage): void {
    if (message.type === "streamBlock") {
      const entry = this.subscriptions.get(message.block.camera);
      if (entry?.cursor.subscription !== message.subscription) return;
      const verdict = entry.cursor.acceptBlock(this.transport.getNowMs(), message);
      if (verdict) entry.handleBlock(message, verdict);
    } else if (message.type === "stallNotice") {
      const cursor = this.subscriptions.get(message.camera)?.cursor;
      if (cursor?.subscription === message.subscription) cursor.stallCause = message.cause;
    } else if (message.type === "archiveBlock") {
      this.requests.get(message.request)?.blocks.push(message.block);
    } else if (message.type === "archivePageEnd") {
      const entry = this.requests.get(message.request);
      this.requests.delete(message.request);
      entry?.handlePage({ blocks: entry.blocks, isComplete: message.isComplete, next: message.next });
    }
  }
}
