// The HTTP API of docs/openapi.yaml.
import type { WireCause } from "../stream/messages";
import { parseJsonList } from "./time_slices";

export const REQUEST_TIMEOUT_MS = 10_000;

export interface Session {
  name: string;
  role: "viewer" | "detector" | "operator";
  token: string;
  /** Null for an API token. */
  expires: string | null;
  gateways: string[];
}

export interface CameraPose {
  bearing_deg: number;
  tilt_deg: number;
  field_of_view_deg: number;
  moving: boolean;
}

export interface Steering {
  pose: CameraPose | null;
  holder: string | null;
  /** Why `pose` is null. */
  error: string | null;
  patrol: "off" | "touring" | "yielding" | "on_incident";
}

export interface Camera {
  id: number;
  site_id: string;
  name: string;
  stall_cause: WireCause | null;
  /** Set while only the substream arrives. */
  reduced_quality_cause: WireCause | null;
  /** Why the node keeps its camera on, whatever its battery. */
  reserve_fault?: string | null;
  last_picture?: string | null;
  last_picture_age_ms: number | null;
  gateway: number | null;
  route: string[];
  symbol_loss: number;
  gop_ms: number;
  unsaved_bytes: number;
  pinned: boolean;
  has_substream: boolean;
  /** The video source gives no clock reading. */
  age_unverified?: boolean;
  /** Null for a fixed camera. */
  steering?: Steering | null;
}

export interface Site {
  node: string;
  /** The ID in the operator's site list. */
  site_id: string;
  name: string;
  latitude_deg: number;
  longitude_deg: number;
  bearing_deg: number | null;
  /** Only in Backend.sites. */
  tilt_deg?: number;
  field_of_view_deg: number | null;
  steerable?: boolean;
  /** Earlier pictures were taken from another position, or in another direction. */
  realigned_at?: string | null;
}

export interface Terrain {
  version: string;
  cell_size_m: number;
  south_deg: number;
  west_deg: number;
  north_deg: number;
  east_deg: number;
  cameras: { id: number; tilt_deg: number }[];
}

export interface Sightline {
  id: number;
  /** Of the lowest point above the spot that the camera sees. */
  elevation_deg: number;
  hidden_height_m: number;
}

export interface Coordinates {
  latitude_deg: number;
  longitude_deg: number;
}

/** Where one camera's line of sight meets the terrain. */
export interface GroundLocation extends Coordinates {
  distance_m: number;
  min_distance_m: number;
  max_distance_m: number;
  radius_m: number;
  may_be_farther: boolean;
  region: Coordinates[];
}

export interface Relay {
  node: string;
  age_ms: number;
  utilization: number;
  queue_delay_ms: number;
  /** What the radio carries while it is busy. Absent or 0 until that is measured. */
  rate_mbit_s?: number;
  links: { neighbor: string; reception_rate: number; traffic_share: number }[];
}

export interface FleetNode {
  node: string;
  site_id: string;
  /** Null until the gateway has run long enough to know. */
  up: boolean | null;
  version: string | null;
  battery_percent: number | null;
  battery_hours_left: number | null;
  temperature_c: number | null;
}

export interface ArchiveNode {
  site_id: string;
  up: boolean;
  writable: boolean;
  reconciled: boolean;
  retention_shortened: boolean;
  oldest_footage_age_s: number;
  disks?: { name: string; writable: boolean }[];
}

export interface GatewayStatus {
  time: string;
  radio_working: boolean;
  isolated: boolean;
  overloaded: boolean;
  peers: { site_id: string; up: boolean }[];
  archives: ArchiveNode[];
}

export interface Group {
  name: string;
  cameras: number[];
}

export interface Hold {
  id: string;
  name: string;
  cameras: number[];
  begin: string;
  end: string;
}

type Spans = { begin: string; end: string }[];

export interface TimelineReply {
  spans: Spans;
  unavailable: Spans;
  /** Footage with too many holes to list. If `complete`, these are also all of `unavailable`. */
  partial?: Spans;
  complete?: boolean;
  reserve?: Spans;
  estimated_dates?: Spans;
}

export class ApiError extends Error {
  constructor(
    readonly code: string,
    message: string,
    /** The request had no effect, and is likely to succeed now. */
    readonly isRetryRequested = false,
  ) {
    super(message);
  }
}

export const hasErrorCode = (error: unknown, code: string): boolean => error instanceof ApiError && error.code === code;

export interface RequestOptions {
  method?: "POST" | "PUT" | "DELETE";
  body?: object;
  /** Without one, the browser presents its session cookie. */
  token?: string;
  credentials?: "omit";
  /** The request outlives the page. */
  keepalive?: boolean;
  cache?: "default";
  /** The response is a list that may be long, and its items start with this key. The result is then the list. */
  firstItemKey?: string;
  /** Replaces the default timeout. */
  signal?: AbortSignal;
}

function throwUnreachable(): never {
  throw new ApiError("unreachable", "the gateway does not answer");
}

/** Throws ApiError unless the status is 2xx. */
export async function sendRequest(url: string, options: RequestOptions = {}): Promise<Response> {
  const {
    method,
    body,
    token,
    credentials,
    keepalive,
    cache = "no-store",
    signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  } = options;
  const response = await fetch(url, {
    method,
    credentials,
    body: body && JSON.stringify(body),
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    cache,
    signal,
    keepalive,
  }).catch(throwUnreachable);
  if (response.ok) return response;
  const fallback = { error: "internal_error", message: `HTTP status ${response.status}` };
  const { error, message } = (await response.json().catch(() => fallback)) as typeof fallback;
  throw new ApiError(error, message, response.headers.get("Retry-After") === "0");
}

export async function requestJson<T>(url: string, options?: RequestOptions): Promise<T> {
  const response = await sendRequest(url, options);
  const key = options?.firstItemKey;
  const result = key
    ? response.arrayBuffer().then((bytes) => parseJsonList(new Uint8Array(bytes), key))
    : response.json();
  const body = (await result.catch(throwUnreachable)) as T;
  // A failover may have aborted the request during a long parse.
  if (key && options.signal?.aborted) throwUnreachable();
  return body;
}

export function describeError(error: unknown): string {
  const message = error instanceof Error ? error.message : String(error);
  return `${message.charAt(0).toUpperCase()}${message.slice(1)}.`;
}
