// The counterpart of src/client/gateway_selector.cpp. Both must pass tests/client/failover_vectors.json.
import {
  Connection,
  type ConnectionListener,
  type GatewayAddress,
  RESPONSE_TIMEOUT_MS,
  type Transport,
} from "./connection";
import type { WireCause } from "./messages";
import { PathMonitor } from "./path_monitor";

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
  path: PathMonitor;
}

/** Whether the gateway of `other` can forward the video of that of `link`. */
const canReplace = (other: Link, link: Link): boolean =>
  other !== link &&
  other.connection?.heartbeat?.isIsolated === false &&
  !other.connection.heartbeat.unreachableGateways.includes(link.address.index);

/** Keeps an active connection, a standby, and those to the gateways that decode the subscribed cameras. */
export class GatewaySelector {
  /** Whether the line has recently been too slow for the video. */
  isLineSlow = false;
  /** Whether input has recently been held up. That is enough to explain a silence, but extends no timeout. */
  isLineDelayed = false;
  private readonly links: Link[];
  /** May have closed since it was chosen. */
  private lastActive: Connection | null = null;
  private readonly startTimeMs: number;
  private lastPollTimeMs: number;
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
      path: new PathMonitor(),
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

  /** Whether another gateway answers, and says that it does or does not reach the gateway of `connection`. */
  isReported(nowMs: number, connection: Connection, state: "reachable" | "unreachable"): boolean {
    const { index } = connection.address;
    // On a slow line, a probe's reply holds up the heartbeats.
    return this.links.some(
      ({ connection: other, path }) =>
        other !== connection &&
        (other?.isResponsive(nowMs) === true || (state === "reachable" && path.isProbing)) &&
        other?.heartbeat?.unreachableGateways.includes(index) === (state === "unreachable") &&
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
        (nowMs - nearest.failureTimeMs >= FOLLOW_BACKOFF_MS && !this.isAvoided(nearest)));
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
    if (this.active) this.recordOwnClose(nowMs, this.active);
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
    this.slowFailureTimeMs = nowMs;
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
        const isReplaced = this.detectBadPath(nowMs, link, isExpired);
        if (isExpired && !isReplaced && this.isInUse(nowMs, link)) this.recordOwnClose(nowMs, link.connection);
        if (isReplaced || isExpired || !isNeeded) link.connection.close();
      }
      if (!link.connection?.isOpen && isNeeded && nowMs - link.dialTimeMs >= REDIAL_DELAY_MS) {
        link.dialTimeMs = nowMs;
        link.connection = new Connection(link.address, link.path, this.transport, this.listener);
      }
      const { connection } = link;
      connection?.sendDueHeartbeat(nowMs);
      const isHealthy = connection?.isResponsive(nowMs) && !connection.heartbeat?.isIsolated;
      if (connection) connection.healthySinceMs = isHealthy ? Math.min(connection.healthySinceMs, nowMs) : Infinity;
      const { path } = link;
      if (isHealthy && path.recoveryRate !== null) connection?.sendProbe(path.startProbing(nowMs, path.recoveryRate));
      // A further gateway is dialed for a doubtful path. The limit is for a line that is slow as a whole.
      if (isHealthy && path.isDoubtful(nowMs) && replacedCount < TARGET_LINK_COUNT) ++replacedCount;
      else if (isHealthy || nowMs - this.startTimeMs < RESPONSE_TIMEOUT_MS) ++usableCount;
    }
  }

  private isInUse(nowMs: number, link: Link): boolean {
    return link.connection === this.active || nowMs - link.useTimeMs < RESPONSE_TIMEOUT_MS;
  }

  /** Attributes the end of `connection` to a delayed line, unless it had a slow line's timeout or a reported fault. */
  private recordOwnClose(nowMs: number, connection: Connection): void {
    const hasFault = connection.heartbeat?.isIsolated !== false || this.hasFailed(nowMs, connection);
    if (this.isLineDelayed && !this.isLineSlow && !hasFault) this.slowFailureTimeMs = nowMs;
  }

  /** Probes the alternatives to a link that is slow or silent. Returns true if one replaces it. */
  private detectBadPath(nowMs: number, link: Link, isExpired: boolean): boolean {
    const { connection, path } = link;
    if (!this.isInUse(nowMs, link) || !connection?.heartbeat || this.hasFailed(nowMs, connection)) return false;
    if (!path.isBad(nowMs, nowMs - connection.lastInputTimeMs)) return false;
    for (const other of this.links) {
      if (!canReplace(other, link) || !other.connection?.isResponsive(nowMs) || other.path.isSlow(nowMs)) continue;
      // After a cut of the whole line, either connection may resume first.
      if (nowMs - other.connection.healthySinceMs < RESPONSE_TIMEOUT_MS) continue;
      if (!isExpired && !other.path.hasShownRate(nowMs, path.requiredRate)) {
        other.connection.sendProbe(other.path.startProbing(nowMs, path.requiredRate));
        continue;
      }
      for (const third of this.links) third.path.shareFault(nowMs, path.requiredRate);
      if (!isExpired) other.path.recoveryRate = null;
      if (path.isSlow(nowMs) || this.isLineSlow) this.slowFailureTimeMs = nowMs;
      path.recordFault(nowMs);
      return true;
    }
    return false;
  }

  /** A bad path is better than none, so only while another gateway can forward the video. */
  private isAvoided(link: Link): boolean {
    return link.path.recoveryRate !== null && this.links.some((other) => canReplace(other, link));
  }

  private isExpired(nowMs: number, connection: Connection): boolean {
    const slowTimeoutMs = connection.isBlockInTransit ? TRANSIT_TIMEOUT_MS : SLOW_SILENCE_TIMEOUT_MS;
    const silenceTimeoutMs = this.isLineSlow ? slowTimeoutMs : SILENCE_TIMEOUT_MS;
    const timeoutMs = connection.heartbeat ? silenceTimeoutMs : CONNECT_TIMEOUT_MS;
    const isSilent = nowMs - connection.lastInputTimeMs >= Math.max(timeoutMs, connection.expectedSilenceMs);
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
    const candidates = this.links.filter(({ connection }) => (connection?.healthySinceMs ?? Infinity) < Infinity);
    const link =
      candidates.find(({ path }) => !path.isDoubtful(nowMs)) ??
      candidates.find((candidate) => !this.isAvoided(candidate)) ??
      candidates[0];
    const healthy = link?.connection ?? undefined;
    if (!active || this.hasFailed(nowMs, active)) {
      const best = healthy ?? connections.find((connection) => connection.isResponsive(nowMs));
      const isPreferred = best === this.links[0]?.connection;
      return isPreferred || nowMs - this.startTimeMs >= RESPONSE_TIMEOUT_MS ? best : undefined;
    }
    if (!link || !healthy) return;
    const isEarlier = connections.indexOf(healthy) < connections.indexOf(active) && !this.isAvoided(link);
    // On a slow line, a new connection would start a large message again.
    const isFailbackDue = isEarlier && !this.isLineSlow && nowMs - healthy.healthySinceMs >= FAILBACK_DELAY_MS;
    return active.heartbeat?.isIsolated || isFailbackDue ? healthy : undefined;
  }
}
