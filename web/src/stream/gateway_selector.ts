// The counterpart of src/client/gateway_selector.cpp. Both must pass tests/client/failover_vectors.json.
import {
  Connection,
  type ConnectionListener,
  type GatewayAddress,
  RESPONSE_TIMEOUT_MS,
  type Transport,
} from "./connection";
import type { WireCause } from "./messages";

/** Whatever is still in transit after this long is too old to show. */
const SILENCE_TIMEOUT_MS = 3000;
/** On a slow line, a keyframe can take that long, and a new connection would only start it again. */
const SLOW_SILENCE_TIMEOUT_MS = 8000;
/** For a block in transit: 1 MB at 300 kbit/s. */
const TRANSIT_TIMEOUT_MS = 30_000;
/** Leaves time for a TLS handshake on a slow link. */
const CONNECT_TIMEOUT_MS = 10_000;
/** A gateway closes a connection after 10 s without a heartbeat, and the last may have been sent 1 s before a pause. */
const LONG_PAUSE_MS = 9000;
const REDIAL_DELAY_MS = 1000;
const FAILBACK_DELAY_MS = 3000;
/** An overloaded gateway closes a connection at its first subscription, so each attempt delays the video. */
const FOLLOW_BACKOFF_MS = 10_000;
/** Media that still arrives, however late, usually means a slow line, on which a move interrupts the other tiles too. */
const MIN_MEDIA_SILENCE_MS = 1000;
/** Another gateway can then still deliver the video in time. */
const DEAD_PATH_TIMEOUT_MS = 1000;
/** A path that goes silent this soon after its dial loses video packets. After a longer time it was cut. */
const LOSSY_PATH_UPTIME_MS = 3000;
/** Only video shows whether a path has recovered, and each attempt can freeze it for 2 s. */
const MIN_AVOIDANCE_MS = 30_000;
const MAX_AVOIDANCE_MS = 480_000;
const AVOIDANCE_FACTOR = 4;
/** For this long after its own fault, a path is no alternative. That ends the attempts on a line that is slow as a whole. */
const PATH_FAULT_MEMORY_MS = 120_000;
/** A queue delays heartbeats unevenly only while it fills. */
const QUEUE_MEMORY_MS = 10_000;
/** A lost heartbeat looks the same, so a queue excuses a path only while it delivers media this often. */
const MAX_FREEZE_MS = 4000;
/** A camera that has left a gateway often returns to it. */
const UNUSED_LINK_TIMEOUT_MS = 10_000;
/** The active gateway and one standby. */
const TARGET_LINK_COUNT = 2;

interface Link {
  address: GatewayAddress;
  connection: Connection | null;
  dialTimeMs: number;
  /** When chooseConnection() last needed it. */
  useTimeMs: number;
  /** When the gateway last closed a connection on which it had answered. */
  failureTimeMs: number;
  /** When a connection last was slow, or was closed for its path. */
  pathFaultTimeMs: number;
  avoidanceEndTimeMs: number;
  avoidanceMs: number;
}

/** Keeps an active connection, a standby, and those to the gateways that decode the subscribed cameras. */
export class GatewaySelector {
  /** Whether the line has recently been too slow for the video. */
  isLineSlow = false;
  private readonly links: Link[];
  /** May have closed since it was chosen. */
  private lastActive: Connection | null = null;
  private readonly startTimeMs: number;
  private lastPollTimeMs: number;
  private pauseEndTimeMs = -Infinity;
  /** When this page's long pause or a slow connection last ended a connection. */
  private slowFailureTimeMs = -Infinity;

  /** `addresses` is in order of preference. */
  constructor(
    addresses: GatewayAddress[],
    private readonly transport: Transport,
    private readonly listener: ConnectionListener,
  ) {
    this.links = addresses.map((address) => ({
      address,
      connection: null,
      dialTimeMs: -Infinity,
      useTimeMs: -Infinity,
      failureTimeMs: -Infinity,
      pathFaultTimeMs: -Infinity,
      avoidanceEndTimeMs: -Infinity,
      avoidanceMs: 0,
    }));
    this.startTimeMs = this.lastPollTimeMs = transport.getNowMs();
  }

  get active(): Connection | null {
    return this.lastActive?.isOpen ? this.lastActive : null;
  }

  /** The time since the last message on `connection` or, unless that is open, from an active gateway. */
  getSilenceMs(nowMs: number, connection: Connection | null = null): number {
    return nowMs - ((connection?.isOpen ? connection : this.lastActive)?.lastInputTimeMs ?? this.startTimeMs);
  }

  /** To what a connection that fails now is attributed. Gateways close those of a page that has been frozen. */
  getFailureCause(nowMs: number): WireCause {
    return nowMs - this.slowFailureTimeMs < SILENCE_TIMEOUT_MS ? "slow_connection" : "gateway_failover";
  }

  isUsable(connection: Connection, acceptsIsolated = false): boolean {
    return (
      connection.heartbeat !== null && (!connection.heartbeat.isIsolated || acceptsIsolated || this.isActiveIsolated())
    );
  }

  /** Whether its gateway was avoided until lately. */
  isRetry(nowMs: number, connection: Connection): boolean {
    return this.links.some(
      (link) => link.connection === connection && nowMs - link.avoidanceEndTimeMs < MIN_AVOIDANCE_MS,
    );
  }

  /** Whether another gateway answers, and says that it does or does not reach the gateway of `connection`. */
  isReported(nowMs: number, connection: Connection, state: "reachable" | "unreachable"): boolean {
    const { index } = connection.address;
    return this.listConnections().some(
      (other) =>
        other !== connection &&
        other.isResponsive(nowMs) &&
        other.heartbeat?.unreachableGateways.includes(index) === (state === "unreachable") &&
        index >= 0,
    );
  }

  /**
   * For a camera that the gateway `location` decodes: the connection to that gateway once it is healthy, until then
   * `current` while that is usable, and otherwise the active one. Regular calls keep these connections open.
   */
  chooseConnection(
    nowMs: number,
    location: number | null,
    current: Connection | null,
    acceptsIsolated: boolean,
  ): Connection | null {
    const nearest = location === null ? undefined : this.useLocation(nowMs, location);
    const isAllowed =
      nearest &&
      (nearest.connection === this.active ||
        (nowMs - nearest.failureTimeMs >= FOLLOW_BACKOFF_MS && !this.isAvoided(nowMs, nearest.connection)));
    const connection = isAllowed ? nearest.connection : null;
    const isReady =
      connection &&
      (connection.healthySinceMs < Infinity ||
        ((acceptsIsolated || this.isActiveIsolated()) && connection.isResponsive(nowMs)));
    if (isReady && this.isUsable(connection, acceptsIsolated)) return connection;
    const currentLink =
      current && this.isUsable(current, acceptsIsolated) && this.links.find((link) => link.connection === current);
    if (!currentLink) return this.active;
    currentLink.useTimeMs = nowMs;
    return current;
  }

  /** Returns true if a new connection has become active. */
  poll(nowMs: number): boolean {
    this.discountOwnPause(nowMs);
    this.maintainLinks(nowMs);
    const replacement = this.chooseReplacement(nowMs);
    if (!replacement) return false;
    // Closing the old connection ends its subscriptions and discards its backlog.
    this.active?.close();
    this.lastActive = replacement;
    return true;
  }

  close(): void {
    for (const connection of this.listConnections()) connection.close();
  }

  /** Replaces all connections, and blames no gateway for that. */
  closeAfterOwnPause(nowMs: number): void {
    this.pauseEndTimeMs = this.slowFailureTimeMs = nowMs;
    this.close();
  }

  /** Returns the link to the gateway `location`. Without one, it dials the links whose IDs are only assumed. */
  private useLocation(nowMs: number, location: number): Link | undefined {
    const matches = this.links.filter(({ address }) => address.index === location);
    const found = matches.find(({ address }) => address.isIdentified) ?? matches[0];
    for (const link of found ? [found] : this.links.filter(({ address }) => !address.isIdentified))
      link.useTimeMs = nowMs;
    return found;
  }

  /** An even split of the wired network isolates every gateway, and leaves cameras at each. */
  private isActiveIsolated(): boolean {
    return this.active?.heartbeat?.isIsolated === true;
  }

  private listConnections(): Connection[] {
    return this.links.flatMap(({ connection }) => (connection?.isOpen ? [connection] : []));
  }

  /** Time in which this page did not run is not a gateway's silence. */
  private discountOwnPause(nowMs: number): void {
    const pauseMs = nowMs - this.lastPollTimeMs;
    this.lastPollTimeMs = nowMs;
    if (pauseMs < RESPONSE_TIMEOUT_MS) return;
    this.pauseEndTimeMs = nowMs;
    if (pauseMs >= LONG_PAUSE_MS) this.slowFailureTimeMs = nowMs;
    for (const connection of this.listConnections()) {
      connection.lastInputTimeMs = Math.min(nowMs, connection.lastInputTimeMs + pauseMs);
    }
  }

  /** Dials gateways in order of preference until TARGET_LINK_COUNT of them respond, and those that cameras need. */
  private maintainLinks(nowMs: number): void {
    let [usableCount, replacedCount] = [0, 0];
    for (const link of this.links) {
      if (link.connection?.isClosedByGateway) link.failureTimeMs = link.connection.lastInputTimeMs;
      const isActive = link.connection !== null && link.connection === this.active;
      const isNeeded = usableCount < TARGET_LINK_COUNT || isActive || nowMs - link.useTimeMs < UNUSED_LINK_TIMEOUT_MS;
      if (link.connection?.isOpen) {
        const isExpired = this.isExpired(nowMs, link.connection);
        if (this.detectBadPath(nowMs, link, isExpired) || isExpired || !isNeeded) link.connection.close();
      }
      if (!link.connection?.isOpen && isNeeded && nowMs - link.dialTimeMs >= REDIAL_DELAY_MS) {
        link.dialTimeMs = nowMs;
        link.connection = new Connection(link.address, this.transport, this.listener);
      }
      const { connection } = link;
      connection?.sendDueHeartbeat(nowMs);
      const isHealthy = connection?.isResponsive(nowMs) && !connection.heartbeat?.isIsolated;
      if (connection) connection.healthySinceMs = isHealthy ? Math.min(connection.healthySinceMs, nowMs) : Infinity;
      const isAvailable = isHealthy && !this.isAvoided(nowMs, connection);
      // A path that was slow is no alternative, so a further gateway is dialed. The limit is for a line that is slow as a whole.
      if (isAvailable && nowMs - link.pathFaultTimeMs < PATH_FAULT_MEMORY_MS && replacedCount < TARGET_LINK_COUNT)
        ++replacedCount;
      else if (isAvailable || nowMs - this.startTimeMs < RESPONSE_TIMEOUT_MS) ++usableCount;
    }
  }

  /**
   * Returns true if the link is slow or silent while another one could replace it. Unless it was cut, it is then avoided.
   */
  private detectBadPath(nowMs: number, link: Link, isExpired: boolean): boolean {
    const { connection } = link;
    if (!connection?.heartbeat) return false;
    const isFrozen = nowMs - connection.lastMediaTimeMs >= MAX_FREEZE_MS;
    // A stall is reported only once.
    const isStillDelayed = isFrozen && connection.delayTimeMs > connection.lastMediaTimeMs;
    const isDelayed = (connection.hasNewDelay || isStillDelayed) && nowMs - this.pauseEndTimeMs >= SILENCE_TIMEOUT_MS;
    connection.hasNewDelay = false;
    if (isDelayed) connection.delayTimeMs = isFrozen ? -Infinity : nowMs;
    const isDead = isExpired || (nowMs - connection.lastInputTimeMs >= DEAD_PATH_TIMEOUT_MS && !this.isLineSlow);
    if ((!isDelayed && !isDead) || this.hasFailed(nowMs, connection)) return false;
    const hasAlternative = this.links.some(
      (other) =>
        other !== link &&
        other.connection?.isResponsive(nowMs) &&
        // Otherwise it probably shares the bottleneck, and a move would freeze the picture for seconds.
        (isExpired || isFrozen || nowMs - other.connection.queueTimeMs >= QUEUE_MEMORY_MS) &&
        nowMs - other.connection.healthySinceMs >= FAILBACK_DELAY_MS &&
        nowMs - other.pathFaultTimeMs >= PATH_FAULT_MEMORY_MS &&
        !this.isAvoided(nowMs, other.connection),
    );
    // A path that was cut answers no redial until it works again, and the alternative may be slow.
    const hasWorked = connection.lastInputTimeMs - link.dialTimeMs >= LOSSY_PATH_UPTIME_MS;
    if (!isDelayed && hasWorked && !this.isRetry(nowMs, connection)) return hasAlternative;
    // A delay during or just after a cut says nothing about the path's rate.
    const isCut =
      nowMs - connection.lastInputTimeMs >= MIN_MEDIA_SILENCE_MS ||
      nowMs - connection.cutEndTimeMs < SILENCE_TIMEOUT_MS;
    if (!hasAlternative && (!isDelayed || isCut)) return false;
    link.pathFaultTimeMs = nowMs;
    if (!hasAlternative) {
      this.endAvoidance(nowMs);
      return false;
    }
    const minSilenceMs = this.isLineSlow ? SILENCE_TIMEOUT_MS : MIN_MEDIA_SILENCE_MS;
    if (!isDead && nowMs - connection.lastMediaTimeMs < minSilenceMs) return false;
    link.avoidanceMs = this.isRetry(nowMs, connection)
      ? Math.min(AVOIDANCE_FACTOR * link.avoidanceMs, MAX_AVOIDANCE_MS)
      : MIN_AVOIDANCE_MS;
    link.avoidanceEndTimeMs = nowMs + link.avoidanceMs;
    if (!isDead) this.slowFailureTimeMs = nowMs;
    return true;
  }

  /** If the last alternative is slow too, the video may need all paths together. */
  private endAvoidance(nowMs: number): void {
    for (const link of this.links) link.avoidanceEndTimeMs = Math.min(link.avoidanceEndTimeMs, nowMs);
  }

  /** A bad path is better than none, so only while another gateway can forward the video. */
  private isAvoided(nowMs: number, connection: Connection | null): boolean {
    return (
      connection !== null &&
      this.links.some((link) => link.connection === connection && nowMs < link.avoidanceEndTimeMs) &&
      this.listConnections().some(
        (other) =>
          other !== connection &&
          other.heartbeat?.isIsolated === false &&
          !other.heartbeat.unreachableGateways.includes(connection.address.index),
      )
    );
  }

  private isExpired(nowMs: number, connection: Connection): boolean {
    const slowTimeoutMs = connection.isBlockInTransit ? TRANSIT_TIMEOUT_MS : SLOW_SILENCE_TIMEOUT_MS;
    const silenceTimeoutMs = this.isLineSlow ? slowTimeoutMs : SILENCE_TIMEOUT_MS;
    const timeoutMs = connection.heartbeat ? silenceTimeoutMs : CONNECT_TIMEOUT_MS;
    const isSilent = nowMs - connection.lastInputTimeMs >= timeoutMs;
    return isSilent || (connection !== this.active && this.hasFailed(nowMs, connection));
  }

  /** Whether it has answered and gone silent, and another gateway does not reach its gateway either. */
  private hasFailed(nowMs: number, connection: Connection): boolean {
    const hasGoneSilent = connection.heartbeat !== null && !connection.isResponsive(nowMs);
    return hasGoneSilent && this.isReported(nowMs, connection, "unreachable");
  }

  /** Returns undefined to keep the active connection. */
  private chooseReplacement(nowMs: number): Connection | undefined {
    const { active } = this;
    const connections = this.listConnections();
    const candidates = connections.filter((connection) => connection.healthySinceMs < Infinity);
    const healthy = candidates.find((connection) => !this.isAvoided(nowMs, connection)) ?? candidates[0];
    if (!active || this.hasFailed(nowMs, active)) {
      const best = healthy ?? connections.find((connection) => connection.isResponsive(nowMs));
      const isPreferred = best === this.links[0]?.connection;
      return isPreferred || nowMs - this.startTimeMs >= RESPONSE_TIMEOUT_MS ? best : undefined;
    }
    if (!healthy) return;
    const isEarlier = connections.indexOf(healthy) < connections.indexOf(active) && !this.isAvoided(nowMs, healthy);
    // On a slow line, a new connection would start a large message again.
    const isFailbackDue = isEarlier && !this.isLineSlow && nowMs - healthy.healthySinceMs >= FAILBACK_DELAY_MS;
    return active.heartbeat?.isIsolated || isFailbackDue ? healthy : undefined;
  }
}
