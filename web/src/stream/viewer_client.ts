// The counterpart of src/client/viewer_client.cpp. Both must pass tests/client/vectors.json.
import {
  type Connection,
  type ConnectionListener,
  type GatewayAddress,
  RESPONSE_TIMEOUT_MS,
  type Transport,
} from "./connection";
import { StreamCursor, type StreamEvent } from "./cursor";
import { GatewaySelector } from "./gateway_selector";
import {
  type ArchiveQuery,
  type Block,
  type GatewayMessage,
  STREAM_KINDS,
  type StreamKind,
  type StreamMedia,
  type SubscriptionOptions,
} from "./messages";

const TICK_INTERVAL_MS = 100;
/** After this long without a message, a connection's subscriptions are stalled. */
const NO_GATEWAY_TIMEOUT_MS = 1500;
/** For this long after a block was too slow, silence more likely means a large message than a failed gateway. */
const SLOW_CONNECTION_MEMORY_MS = 10_000;
/** A body of this size that ends a silence has probably caused it. */
const LARGE_BODY_BYTES = 32 << 10;
/** By then, a camera that has another route has usually left an isolated gateway. */
const LAST_RESORT_DELAY_MS = 1000;
/** Tolerates the rounding of this computer's clock. */
const MAX_CLOCK_ERROR_MS = 50;
/** A clock that keeps losing time must not interrupt the video all the time. */
const MIN_CLOCK_RESET_INTERVAL_MS = 60_000;
/** A camera follows a step of the gateways' clocks within this time. */
const MAX_CAMERA_DATE_AGE_MS = 60_000;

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

/** Beside the main stream, a stall of the substream only says that it is idle, which is no fault. */
export type StreamListener = (event: StreamEvent, stream: StreamKind) => void;

export interface Subscription {
  readonly id: number;
  readonly camera: number;
  readonly options: SubscriptionOptions;
  readonly cursors: Record<StreamKind, StreamCursor>;
  readonly handleEvent: StreamListener;
  /** Where it has been sent. */
  connection: Connection | null;
  /** The gateway that decodes the camera. */
  location: number | null;
  /** The least by which the capture times from `connection` are too late. */
  clockErrorMs: number;
  /** Of the first StallNotice since the latest media. */
  stallTimeMs: number;
  /** `location` was named during a long stall, so it may be the camera's only route even if it is isolated. */
  acceptsIsolated: boolean;
}

const listStreams = (options: SubscriptionOptions): StreamKind[] =>
  STREAM_KINDS.filter((stream) => (stream === "main" ? options.hasMainStream : options.hasSubstream));

const isUnreachable = (from: Connection | null, gateway: number | null): boolean =>
  gateway !== null && !!from?.heartbeat?.unreachableGateways.includes(gateway);

/** The stream that stall notices concern. */
export const getPrimaryStream = (options: SubscriptionOptions): StreamKind =>
  options.hasMainStream ? "main" : "substream";

/** Carries all subscriptions and archive reads of the page, and repeats them after a failover. */
export class ViewerClient implements ConnectionListener {
  readonly selector: GatewaySelector;
  private readonly subscriptions = new Map<number, Subscription>();
  /** By camera, of subscriptions that have ended too. */
  private readonly latestCursors = new Map<number, Subscription["cursors"]>();
  /** By camera: the date and the capture time of its latest live media. */
  private readonly latestDates = new Map<number, { utcMs: number; timeMs: number }>();
  private readonly requests = new Map<number, ArchiveRequest>();
  private nextSubscriptionId = 1;
  private nextRequestId = 1;
  private nextTickTimeMs = -Infinity;
  private slowConnectionTimeMs = -Infinity;
  /** When this page last missed its gateway's heartbeats, because of its line or because it did not run. */
  private delayTimeMs = -Infinity;
  private clockResetTimeMs = -Infinity;

  constructor(
    addresses: GatewayAddress[],
    private readonly transport: Transport,
  ) {
    this.selector = new GatewaySelector(addresses, transport, this);
  }

  /** A silent connection is "slow" until it times out, since a large message on a slow line is silence too. */
  get state(): "connected" | "slow" | "disconnected" {
    const nowMs = this.transport.getNowMs();
    if (this.selector.getSilenceMs(nowMs) < NO_GATEWAY_TIMEOUT_MS) return "connected";
    const isSlow = this.selector.isLineSlow || this.selector.getFailureCause(nowMs) === "slow_connection";
    return this.selector.active || isSlow ? "slow" : "disconnected";
  }

  /** Replaces any subscription to `camera`. */
  subscribe(camera: number, options: SubscriptionOptions, handleEvent: StreamListener, firstBlock = 0n): Subscription {
    const nowMs = this.transport.getNowMs();
    const previous = this.subscriptions.get(camera);
    const makeCursor = (stream: StreamKind): StreamCursor =>
      new StreamCursor(nowMs, options, firstBlock, this.latestCursors.get(camera)?.[stream].getFirstUnseenBlock());
    // Otherwise each refresh of a still would begin with a stall, until it has crossed the partition again.
    const previousGateway = previous?.connection?.address.index ?? null;
    const keepsGateway = options.isKeyframesOnly && isUnreachable(this.selector.active, previousGateway);
    const subscription: Subscription = {
      ...{
        id: this.nextSubscriptionId++,
        camera,
        options,
        handleEvent,
        connection: null,
        location: keepsGateway ? previousGateway : null,
        clockErrorMs: 0,
        stallTimeMs: Infinity,
        acceptsIsolated: keepsGateway && !!previous?.acceptsIsolated,
      },
      cursors: { main: makeCursor("main"), substream: makeCursor("substream") },
    };
    this.latestCursors.set(camera, subscription.cursors);
    if (previous?.connection !== this.selector.active) previous?.connection?.send({ type: "unsubscribe", camera });
    this.subscriptions.set(camera, subscription);
    this.routeSubscription(nowMs, subscription);
    return subscription;
  }

  /** Does nothing if a later subscription has replaced `subscription`. */
  unsubscribe(subscription: Subscription): void {
    const { camera, connection } = subscription;
    if (this.subscriptions.get(camera) !== subscription) return;
    this.subscriptions.delete(camera);
    connection?.send({ type: "unsubscribe", camera });
  }

  /** Returns a function that cancels the request. */
  readArchivePage(query: ArchiveQuery, handlePage: (page: ArchivePage) => void): () => void {
    const request = this.nextRequestId++;
    this.requests.set(request, { query, blocks: [], handlePage });
    this.selector.active?.send({ type: "archiveRequest", request, query });
    return () => this.requests.delete(request);
  }

  /** The present by the dates of the camera's live video; null without recent video. */
  findCameraUtcMs(camera: number): number | null {
    const { utcMs = 0, timeMs = -Infinity } = this.latestDates.get(camera) ?? {};
    const ageMs = this.transport.getNowMs() - timeMs;
    return ageMs < MAX_CAMERA_DATE_AGE_MS ? utcMs + ageMs : null;
  }

  /** Call every TICK_INTERVAL_MS. */
  poll(): void {
    const nowMs = this.transport.getNowMs();
    for (const { connection } of this.subscriptions.values()) {
      const isLoading = connection?.isOpen && connection.isBlockInTransit && !connection.isResponsive(nowMs);
      if (isLoading && !this.selector.isReported(nowMs, connection, "unreachable")) this.slowConnectionTimeMs = nowMs;
    }
    if (this.nextTickTimeMs > -Infinity && nowMs - this.nextTickTimeMs >= RESPONSE_TIMEOUT_MS) this.delayTimeMs = nowMs;
    this.selector.isLineSlow = nowMs - this.slowConnectionTimeMs < SLOW_CONNECTION_MEMORY_MS;
    this.selector.isLineDelayed = this.selector.isLineSlow || nowMs - this.delayTimeMs < SLOW_CONNECTION_MEMORY_MS;
    if (this.selector.poll(nowMs)) {
      for (const [request, entry] of this.requests) {
        entry.blocks = [];
        this.selector.active?.send({ type: "archiveRequest", request, query: entry.query });
      }
    }
    for (const subscription of this.subscriptions.values()) this.routeSubscription(nowMs, subscription);
    if (nowMs < this.nextTickTimeMs) return;
    this.nextTickTimeMs = nowMs + TICK_INTERVAL_MS;
    for (const subscription of [...this.subscriptions.values()]) this.reportStalls(nowMs, subscription);
  }

  handleClose(): void {
    this.poll();
  }

  handleMessage(connection: Connection, message: GatewayMessage, silenceMs: number): void {
    const nowMs = this.transport.getNowMs();
    const isLarge = "block" in message && message.block.media.length >= LARGE_BODY_BYTES;
    if (isLarge && silenceMs >= RESPONSE_TIMEOUT_MS) this.slowConnectionTimeMs = nowMs;
    connection.expectedSilenceMs = isLarge ? 2 * silenceMs : 0;
    if ("block" in message && silenceMs >= RESPONSE_TIMEOUT_MS) this.delayTimeMs = nowMs;
    // Timers are throttled in a hidden tab, but messages are not.
    if (message.type === "heartbeat") this.poll();
    else if ("subscription" in message) this.handleStreamMessage(nowMs, connection, message);
    else if ("request" in message && connection === this.selector.active) this.handleArchiveMessage(message);
  }

  private handleStreamMessage(
    nowMs: number,
    connection: Connection,
    message: Extract<GatewayMessage, { subscription: number }>,
  ): void {
    const subscription = this.subscriptions.get("block" in message ? message.block.camera : message.camera);
    if (subscription?.id !== message.subscription || subscription.connection !== connection) return;
    if ("block" in message) subscription.stallTimeMs = Infinity;
    if (message.type === "stallNotice") {
      subscription.stallTimeMs = Math.min(subscription.stallTimeMs, nowMs);
      subscription.cursors[getPrimaryStream(subscription.options)].setStalled(message.cause);
    } else if (message.type === "streamStart") {
      subscription.cursors[message.stream].acceptStart(message);
    } else if (message.type === "cameraLocation") {
      // A still's subscription ends with its first keyframe, which is already on its way unless there is a partition.
      if (!subscription.options.isKeyframesOnly || isUnreachable(connection, message.gateway)) {
        subscription.acceptsIsolated =
          nowMs - subscription.stallTimeMs >= LAST_RESORT_DELAY_MS ||
          (subscription.acceptsIsolated && subscription.location === message.gateway);
        subscription.location = message.gateway;
      }
      this.routeSubscription(nowMs, subscription);
    } else if (listStreams(subscription.options).includes(message.stream)) {
      if (message.gapCause === "slow_connection") this.slowConnectionTimeMs = nowMs;
      if (!this.checkCaptureTime(nowMs, subscription, message)) return;
      const { block, earliestCaptureTimeMs } = message;
      if (message.isComplete && message.stream === "main")
        this.latestDates.set(block.camera, { utcMs: block.captureUtcMs, timeMs: earliestCaptureTimeMs });
      const cursor = subscription.cursors[message.stream];
      cursor.acceptMedia(nowMs, message);
      // Later blocks are late because of this connection.
      if (message.gapCause === "slow_connection") cursor.failoverCause &&= "slow_connection";
    }
    this.reportEvents(subscription);
  }

  /**
   * A capture time that is impossibly late proves that this computer's clock has lost time. A gateway's bound on that
   * clock lasts as long as its connection, so this closes all connections and returns false. Soon after that, it only
   * corrects `message`.
   */
  private checkCaptureTime(nowMs: number, subscription: Subscription, message: StreamMedia): boolean {
    const errorMs = message.earliestCaptureTimeMs + message.minAgeMs - nowMs;
    if (errorMs > MAX_CLOCK_ERROR_MS && nowMs - this.clockResetTimeMs >= MIN_CLOCK_RESET_INTERVAL_MS) {
      this.clockResetTimeMs = nowMs;
      this.selector.closeAfterOwnPause(nowMs);
      this.poll();
      return false;
    }
    subscription.clockErrorMs = Math.max(subscription.clockErrorMs, errorMs);
    message.earliestCaptureTimeMs -= subscription.clockErrorMs;
    return true;
  }

  private handleArchiveMessage(message: Extract<GatewayMessage, { request: number }>): void {
    const entry = this.requests.get(message.request);
    if (message.type === "archiveBlock") {
      entry?.blocks.push(message.block);
    } else {
      this.requests.delete(message.request);
      entry?.handlePage({ blocks: entry.blocks, isComplete: message.isComplete, next: message.next });
    }
  }

  private reportEvents(subscription: Subscription): void {
    for (const stream of STREAM_KINDS) {
      for (const event of subscription.cursors[stream].takeEvents()) {
        // A listener may unsubscribe in any call.
        if (this.subscriptions.get(subscription.camera) === subscription) subscription.handleEvent(event, stream);
      }
    }
  }

  /** Moves the subscription to the best connection, from where its cursors stand. */
  private routeSubscription(nowMs: number, subscription: Subscription): void {
    const { id, camera, options, cursors, connection: current } = subscription;
    const hasFailed = current !== null && !this.selector.isUsable(current, subscription.acceptsIsolated);
    if (hasFailed && subscription.location === current.address.index) subscription.location = null;
    const connection = this.selector.chooseConnection(
      nowMs,
      subscription.location,
      current,
      subscription.acceptsIsolated,
    );
    if (connection?.address.index === subscription.location && this.selector.isUsable(connection))
      subscription.acceptsIsolated = false;
    if (!connection || connection === current) return;
    current?.send({ type: "unsubscribe", camera });
    subscription.connection = connection;
    subscription.clockErrorMs = 0;
    if (hasFailed) cursors.main.failoverCause = cursors.substream.failoverCause = this.selector.getFailureCause(nowMs);
    // No later block ends a still's stall, but the new gateway repeats one that still applies.
    if (hasFailed && options.isKeyframesOnly) cursors.main.stallCause = null;
    const positions = STREAM_KINDS.map((stream) => cursors[stream].getPosition());
    // If the whole line is slow, catching up would make the next seconds of video late too.
    const lookbackMs =
      cursors.main.failoverCause === "slow_connection"
        ? 0
        : Math.max(0, ...listStreams(options).map((stream) => cursors[stream].computeLookbackMs(nowMs)));
    connection.send({ type: "subscribe", camera, subscription: id, options, positions, lookbackMs });
  }

  /** Covers the stalls that no gateway reports. */
  private reportStalls(nowMs: number, subscription: Subscription): void {
    const { connection, options, cursors } = subscription;
    if (!options.isKeyframesOnly) {
      const isSilent = this.selector.getSilenceMs(nowMs, connection) >= NO_GATEWAY_TIMEOUT_MS;
      const isSlow = (open: Connection): boolean =>
        this.selector.isLineDelayed ||
        nowMs - open.lastInputTimeMs < open.expectedSilenceMs ||
        this.selector.isReported(nowMs, open, "reachable");
      const hasFailed = !connection?.isOpen || (isSilent && !isSlow(connection));
      const failureCause = this.selector.getFailureCause(nowMs);
      if (isSilent && hasFailed) cursors[getPrimaryStream(options)].setStalled(failureCause);
      const overdueCause = hasFailed ? failureCause : (cursors.main.failoverCause ?? "slow_connection");
      if (options.hasMainStream) cursors.main.poll(nowMs, overdueCause);
    }
    // A gateway sends no notice if only the substream stops, so that has the commonest cause unless input is delayed.
    const isDelayed =
      this.selector.isLineDelayed || this.selector.getSilenceMs(nowMs, connection) >= RESPONSE_TIMEOUT_MS;
    if (options.hasSubstream) cursors.substream.poll(nowMs, isDelayed ? "slow_connection" : "radio_loss");
    this.reportEvents(subscription);
  }
}
