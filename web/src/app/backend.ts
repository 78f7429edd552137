import { batch, computed, signal } from "@preact/signals";
import { createContext } from "preact";
import { useContext } from "preact/hooks";
import { IncidentStore } from "../incidents/incident_store";
import { prepareWorkingRelays } from "../map/diagnosis";
import { listNodeProblems } from "../map/fleet";
import { parseCameraNode } from "../map/geometry";
import { getNowMs } from "../stream/clock";
import { ViewerClient } from "../stream/viewer_client";
import { ThumbnailPoller } from "../video/thumbnail_poller";
import {
  type Camera,
  type FleetNode,
  type GatewayStatus,
  hasErrorCode,
  type Relay,
  REQUEST_TIMEOUT_MS,
  type RequestOptions,
  requestJson,
  sendRequest,
  type Session,
  type Site,
  type Terrain,
} from "./api";
import { GroupStore } from "./groups";
import { OverlayMap } from "./overlay_map";
import { endSession, listOrigins, session, suspendSession } from "./session";
import { indexInSlices, sortInSlices, yieldToBrowser } from "./time_slices";

const CONNECTION_POLL_INTERVAL_MS = 100;
const STATUS_INTERVAL_MS = 2000;
const RELAYS_INTERVAL_MS = 4000;
const NODES_INTERVAL_MS = 10_000;
const GROUPS_INTERVAL_MS = 10_000;
const SITES_INTERVAL_MS = 60_000;
const MAX_CAMERAS_AGE_MS = 10_000;
const SESSION_CHECK_TIMEOUT_MS = 3000;
const IMAGE_TIMEOUT_MS = 30_000;
const RETRY_INTERVAL_MS = 2000;
const FAILOVER_RETRY_INTERVAL_MS = 250;
/** A smaller difference between a camera's dates and the gateway's UTC is the uncertainty of the two estimates. */
const MIN_CAMERA_CLOCK_ERROR_MS = 3000;
const LONG_LIST_LENGTH = 5000;
const nameCollator = new Intl.Collator(undefined, { numeric: true });

let tickerWorker: Worker | undefined;
/** It is loaded once, since the gateway that served the page may be down at a later login. */
const getTicker = (): Worker => (tickerWorker ??= new Worker("ticker.js"));

/** One session's connection to the gateways, and what they last reported. */
export class Backend {
  readonly client: ViewerClient;
  readonly thumbnails: ThumbnailPoller;
  readonly groups = new GroupStore(this);
  readonly incidents = new IncidentStore(this);
  /** Rises twice a second, also while the page is hidden. */
  readonly tickCount = signal(0);
  /** Sorted by name; null until loaded. */
  readonly cameras = signal<Camera[] | null>(null);
  readonly camerasById = signal<ReadonlyMap<number, Camera>>(new Map());
  /** A steerable camera's site has its widest field of view. Null until loaded. */
  readonly listedSites = signal<Site[] | null>(null);
  /** Null if the gateway has none. It is loaded with the sites. */
  readonly terrain = signal<Terrain | null>(null);
  /** On a slow line, the first pictures precede the cameras and the sites by seconds. */
  readonly areListsLoaded = computed(() => this.cameras.value !== null && this.listedSites.value !== null);
  /** A steerable camera's site has its current bearing and field of view. Empty until both lists are loaded. */
  readonly sites = computed<ReadonlyMap<string, Site>>(() => {
    if (!this.areListsLoaded.value) return new Map();
    const [sites, cameraSites] = [this.surveyedSites.value, this.cameraSites.value];
    const aimed = new Map<string, Site>();
    for (const { id, steering } of this.cameras.value ?? []) {
      const site = cameraSites.get(id);
      if (!site || !(steering ?? site.steerable)) continue;
      const { bearing_deg = null, field_of_view_deg = null, tilt_deg } = steering?.pose ?? {};
      aimed.set(site.node, { ...site, bearing_deg, field_of_view_deg, tilt_deg });
    }
    return new OverlayMap(sites, aimed);
  });
  /** With the terrain's tilts. */
  private readonly surveyedSites = signal<ReadonlyMap<string, Site>>(new Map());
  /** The same, by camera. Looking each up by its node's name at every poll would stall the video. */
  private readonly cameraSites = signal<ReadonlyMap<number, Site>>(new Map());
  private readonly camerasLoadTimeMs = signal(0);
  /** Requests can fail while the WebSocket works. */
  readonly areCamerasOutdated = signal(false);
  /** Their ages count from the same moment as those in `cameras`, although the two are polled separately. */
  readonly relays = signal<ReadonlyMap<string, Relay>>(new Map());
  /** The ages as reported, in the order of `relays`. */
  private relayReports = { agesMs: [] as number[], loadTimeMs: 0 };
  /** The views that diagnose routes. */
  private relayPollerCount = 0;
  readonly nodes = signal<ReadonlyMap<string, FleetNode>>(new Map());
  readonly nodeProblems = computed(() =>
    listNodeProblems(this.nodes.value, this.cameras.value ?? [], this.relays.value),
  );
  readonly status = signal<GatewayStatus | null>(null);
  /** The origin of the gateway in use, or of the last one. */
  readonly origin = signal(location.origin);
  readonly connectionState = signal<ViewerClient["state"]>("connected");
  private utcOffsetMs = Date.now() - getNowMs();
  /**
   * By origin. Unlike `utcOffsetMs`, a response that has waited behind video does not lower it. It counts from
   * performance.now(), since getNowMs() takes a step of the clock for a suspension, which would hide a request's delay.
   */
  private readonly maxUtcOffsetsMs = new Map<string, number>();

  constructor(readonly session: Session) {
    const origins = listOrigins(session.gateways);
    const addresses = origins.map((origin) => ({ origin, index: session.gateways.indexOf(origin) }));
    this.client = new ViewerClient(addresses, { getNowMs, openSocket: (origin) => this.openSocket(origin) });
    this.thumbnails = new ThumbnailPoller(this.client, getNowMs);
  }

  /** Returns a function that closes the connections. */
  connect(): () => void {
    this.pollConnections();
    const timer = setInterval(() => this.pollConnections(), CONNECTION_POLL_INTERVAL_MS);
    const handleTick = (): void => {
      this.pollConnections();
      ++this.tickCount.value;
    };
    const ticker = getTicker();
    ticker.addEventListener("message", handleTick);
    const stops = [
      () => ticker.removeEventListener("message", handleTick),
      this.incidents.startPollingDetectors(),
      this.startPolling(STATUS_INTERVAL_MS, () => this.loadStatus()),
      this.startPolling(STATUS_INTERVAL_MS, () => this.loadCameras()),
      this.startPolling(STATUS_INTERVAL_MS, () => this.checkSession()),
      this.startPolling(GROUPS_INTERVAL_MS, () => this.groups.load()),
      this.startPolling(SITES_INTERVAL_MS, () => this.loadSites()),
    ];
    return () => {
      clearInterval(timer);
      for (const stop of stops) stop();
      this.client.selector.close();
    };
  }

  /** The gateway's UTC, which dates the footage. This computer's may differ. */
  getUtcMs(): number {
    return getNowMs() + this.utcOffsetMs;
  }

  /** The date that `camera` gives its footage now. It follows a step of the gateways' clocks only a minute later. */
  getCameraUtcMs(camera: number): number {
    const utcMs = this.client.findCameraUtcMs(camera);
    return utcMs !== null && Math.abs(utcMs - this.getUtcMs()) >= MIN_CAMERA_CLOCK_ERROR_MS ? utcMs : this.getUtcMs();
  }

  /** The query with which the gateway counts a request's delay on the way; empty until its clock is known. */
  makeSendTimeQuery(): string {
    const offsetMs = this.maxUtcOffsetsMs.get(this.origin.peek());
    return offsetMs === undefined ? "" : `?sent_at=${new Date(performance.now() + offsetMs).toISOString()}`;
  }

  getNodeName(node: string): string {
    return this.sites.value.get(node)?.name ?? this.nodes.value.get(node)?.site_id ?? node;
  }

  getCameraName(camera: number): string {
    return this.camerasById.value.get(camera)?.name ?? this.getNodeName(`camera:${camera}`);
  }

  makeUrl(path: string): string {
    return `${this.origin.peek()}/api/v1/${path}`;
  }

  /** A read fails at a failover, since a gateway that has been paused or cut off replies with an outdated state. */
  async callApi<T>(path: string, options: RequestOptions = {}): Promise<T> {
    const controller = new AbortController();
    const unsubscribe = options.method ? undefined : this.abortOnFailover(controller);
    const signal = AbortSignal.any([controller.signal, options.signal ?? AbortSignal.timeout(REQUEST_TIMEOUT_MS)]);
    try {
      return await requestJson<T>(this.makeUrl(path), { ...options, signal, token: this.session.token });
    } catch (error) {
      if (hasErrorCode(error, "unauthorized")) this.reportSessionEnd();
      throw error;
    } finally {
      unsubscribe?.();
    }
  }

  /** Returns a function that stops. */
  abortOnFailover(controller: AbortController): () => void {
    const origin = this.origin.peek();
    return this.origin.subscribe((current) => current !== origin && controller.abort());
  }

  /** As callApi, for a request that may be repeated: after a failover it continues at the next gateway. */
  async callApiWithFailover<T>(path: string, options?: RequestOptions): Promise<T> {
    const deadlineMs = getNowMs() + REQUEST_TIMEOUT_MS;
    for (;;) {
      const controller = new AbortController();
      const unsubscribe = this.abortOnFailover(controller);
      const timer = setTimeout(() => controller.abort(), deadlineMs - getNowMs());
      try {
        return await this.callApi<T>(path, { ...options, signal: controller.signal });
      } catch (error) {
        if (!hasErrorCode(error, "unreachable") || getNowMs() + FAILOVER_RETRY_INTERVAL_MS >= deadlineMs) throw error;
      } finally {
        unsubscribe();
        clearTimeout(timer);
      }
      await new Promise((resolve) => setTimeout(resolve, FAILOVER_RETRY_INTERVAL_MS));
    }
  }

  /** Calls `load` now, after each interval and after a failover. Returns a function that stops. */
  startPolling(intervalMs: number, load: () => Promise<void>): () => void {
    let timer: number | undefined;
    let generation = 0;
    const poll = async (): Promise<void> => {
      clearTimeout(timer);
      const ownGeneration = ++generation;
      // The header reports an outage, so a failure needs no message.
      const delayMs = await load().then(
        () => intervalMs,
        () => RETRY_INTERVAL_MS,
      );
      if (ownGeneration === generation) timer = setTimeout(() => void poll(), delayMs);
    };
    const unsubscribe = this.origin.subscribe(() => void poll());
    return () => {
      unsubscribe();
      clearTimeout(timer);
      ++generation;
    };
  }

  startPollingRelays(): () => void {
    ++this.relayPollerCount;
    const stop = this.startPolling(RELAYS_INTERVAL_MS, async () => {
      const list = await this.callApi<Relay[]>("relays", { firstItemKey: "node" });
      const reports = { agesMs: list.map(({ age_ms }) => age_ms), loadTimeMs: getNowMs() };
      const relays = await indexInSlices(list, getNode);
      this.relayReports = reports;
      this.alignRelayAges(relays);
      this.relays.value = relays;
    });
    return () => {
      --this.relayPollerCount;
      stop();
    };
  }

  startPollingNodes(): () => void {
    return this.startPolling(NODES_INTERVAL_MS, async () => {
      const nodes = await indexInSlices(await this.callApi<FleetNode[]>("nodes", { firstItemKey: "node" }), getNode);
      const cameras = this.cameras.peek() ?? [];
      if (cameras.length > LONG_LIST_LENGTH) await prepareWorkingRelays(cameras);
      this.nodes.value = nodes;
    });
  }

  /** An image element could present the token only in its URL. */
  loadImage(path: string, signal: AbortSignal): Promise<Response> {
    const timeout = AbortSignal.timeout(IMAGE_TIMEOUT_MS);
    return sendRequest(this.makeUrl(path), {
      token: this.session.token,
      cache: "default",
      signal: AbortSignal.any([signal, timeout]),
    });
  }

  /** `query` must name the terrain's version, since the browser caches the tile. */
  async loadReliefTile(query: string, signal: AbortSignal): Promise<Blob> {
    return (await this.loadImage(`relief.png?${query}`, signal)).blob();
  }

  async setPinned(camera: number, isPinned: boolean): Promise<void> {
    await this.callApiWithFailover(`cameras/${camera}/pin`, { method: isPinned ? "PUT" : "DELETE" });
    await this.loadCameras();
  }

  private pollConnections(): void {
    this.client.poll();
    this.thumbnails.poll();
    this.origin.value = this.client.selector.active?.address.origin ?? this.origin.peek();
    this.connectionState.value = this.client.state;
    this.incidents.poll();
    this.areCamerasOutdated.value =
      this.cameras.peek() !== null && getNowMs() - this.camerasLoadTimeMs.peek() > MAX_CAMERAS_AGE_MS;
  }

  /** To a script, a gateway that refuses the session's WebSocket looks like one that is down. */
  private async checkSession(): Promise<void> {
    if (this.client.state !== "disconnected") return;
    const options = { token: this.session.token, signal: AbortSignal.timeout(SESSION_CHECK_TIMEOUT_MS) };
    const results = await Promise.allSettled(
      listOrigins(this.session.gateways).map((origin) => requestJson(`${origin}/api/v1/session`, options)),
    );
    if (results.some(({ status }) => status === "fulfilled")) return;
    const errors = results.map((result): unknown => "reason" in result && result.reason);
    const unverified = errors.find((error) => hasErrorCode(error, "session_unverified"));
    if (errors.some((error) => hasErrorCode(error, "unauthorized"))) this.reportSessionEnd();
    else if (unverified && session.peek() === this.session) suspendSession(unverified, this.session.token);
  }

  private reportSessionEnd(): void {
    if (session.peek() === this.session) endSession("The session has ended.");
  }

  private openSocket(origin: string): WebSocket {
    const query = new URLSearchParams({ token: this.session.token });
    const socket = new WebSocket(`${origin.replace(/^http/, "ws")}/api/v1/stream?${query}`);
    socket.binaryType = "arraybuffer";
    return socket;
  }

  /** In place, since copying a state's relays at each poll of the cameras would stall the video. */
  private alignRelayAges(relays: ReadonlyMap<string, Relay>): void {
    const { agesMs, loadTimeMs } = this.relayReports;
    // The engine would allocate each fractional age.
    const offsetMs = Math.round(this.camerasLoadTimeMs.peek() - loadTimeMs);
    let index = 0;
    for (const relay of relays.values()) relay.age_ms = Math.max(0, (agesMs[index++] ?? 0) + offsetMs);
  }

  private async loadCameras(): Promise<void> {
    const cameras = await this.callApi<Camera[]>("cameras", { firstItemKey: "id" });
    const byId = await indexInSlices(cameras, ({ id }) => id);
    const known = (this.cameras.peek() ?? []).flatMap(({ id, name }) => {
      const camera = byId.get(id);
      return camera?.name === name ? camera : [];
    });
    const sorted =
      known.length === cameras.length
        ? known
        : await sortInSlices(cameras, (left, right) => nameCollator.compare(left.name, right.name));
    if (cameras.length > LONG_LIST_LENGTH)
      await (this.relayPollerCount > 0 ? prepareWorkingRelays(sorted) : yieldToBrowser());
    batch(() => {
      this.cameras.value = sorted;
      this.camerasById.value = byId;
      this.camerasLoadTimeMs.value = getNowMs();
      this.alignRelayAges(this.relays.peek());
    });
  }

  private async loadSites(): Promise<void> {
    const [sites, terrain] = await Promise.all([
      this.callApi<Site[]>("sites", { firstItemKey: "node" }),
      // The console works without terrain.
      this.callApi<Terrain>("terrain").catch((error: unknown) =>
        hasErrorCode(error, "no_terrain") ? null : this.terrain.peek(),
      ),
    ]);
    const surveyed = await indexInSlices(sites, getNode);
    for (const { id, tilt_deg } of terrain?.cameras ?? []) {
      const site = surveyed.get(`camera:${id}`);
      if (site) surveyed.set(site.node, { ...site, tilt_deg });
    }
    const cameraSites = await indexInSlices(
      [...surveyed.values()].filter(({ node }) => node.startsWith("camera:")),
      ({ node }) => parseCameraNode(node) ?? -1,
    );
    batch(() => {
      this.cameraSites.value = cameraSites;
      this.listedSites.value = sites;
      this.surveyedSites.value = surveyed;
      if (terrain?.version !== this.terrain.peek()?.version) this.terrain.value = terrain;
    });
  }

  private async loadStatus(): Promise<void> {
    const [origin, requestTimeMs] = [this.origin.peek(), performance.now()];
    const status = await this.callApi<GatewayStatus>("status");
    this.maxUtcOffsetsMs.set(origin, Date.parse(status.time) - requestTimeMs);
    this.utcOffsetMs = Date.parse(status.time) - getNowMs();
    this.status.value = status;
  }
}

const getNode = ({ node }: { node: string }): string => node;

export const BackendContext = createContext<Backend | null>(null);

export function useBackend(): Backend {
  const backend = useContext(BackendContext);
  if (!backend) throw new Error("useBackend requires a BackendContext provider");
  return backend;
}
