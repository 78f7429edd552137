import { parseGeoPoint } from "../map/coordinates";
import type { GeoPoint } from "../map/geometry";
import type { Bearing } from "../map/triangulation";
import { parseTime } from "./time_text";

export const MAX_WALL_SIZE = 16;
const MAX_BEARING_COUNT = 64;

export interface MapRoute {
  view: "map";
  node?: string;
  spot?: GeoPoint;
  bearings?: Bearing[];
}

/** Everything that a link can name. */
export type Route =
  | { view: "wall"; cameras?: number[] }
  | { view: "overview" }
  | MapRoute
  | { view: "incidents"; incident?: string }
  /** `block` tells apart two moments of the same date, after a clock has stepped back. */
  | { view: "camera"; camera: number; atUtcMs?: number; block?: bigint };

/** An address that names a view but not a valid moment or position in it. */
export interface InvalidRoute {
  view: "invalid";
  error: Error;
  fallback: Route;
}

/** Drops invalid and repeated IDs, and those beyond MAX_WALL_SIZE. */
export function parseCameraIds(text: string): number[] {
  const ids = text.split(",").filter((id) => /^\d{1,9}$/.test(id));
  return [...new Set(ids.map(Number))].slice(0, MAX_WALL_SIZE);
}

function parseBearings(text: string): Bearing[] | undefined {
  const bearings = new Map<number, Bearing>();
  for (const item of text.split(",")) {
    const [, camera = NaN, bearingDeg = NaN, sigmaDeg = NaN, angleDeg = NaN, elevationSigmaDeg = NaN] =
      /^(\d{1,9}):([\d.]+):([\d.]+)(?::(-?[\d.]+):([\d.]+))?$/.exec(item)?.map(Number) ?? [];
    const isSigma = (value: number): boolean => value > 0 && value < 90;
    const hasElevation = item.split(":").length > 3;
    if (!(bearingDeg <= 360 && isSigma(sigmaDeg)) || bearings.has(camera)) return;
    if (hasElevation && !(Math.abs(angleDeg) <= 90 && isSigma(elevationSigmaDeg))) return;
    const elevation = hasElevation && { elevation: { angleDeg, sigmaDeg: elevationSigmaDeg } };
    bearings.set(camera, { camera, bearingDeg, sigmaDeg, ...elevation });
  }
  return bearings.size <= MAX_BEARING_COUNT ? [...bearings.values()] : undefined;
}

function parseMapRoute(parameters: URLSearchParams): Route | InvalidRoute {
  const makeInvalidRoute = (message: string): InvalidRoute => ({
    view: "invalid",
    error: new Error(message),
    fallback: { view: "map" },
  });
  const [node, spotText, bearingsText] = ["node", "spot", "bearings"].map((name) => parameters.get(name));
  if (spotText) {
    const spot = parseGeoPoint(spotText);
    return spot ? { view: "map", spot } : makeInvalidRoute(`spot must be LATITUDE,LONGITUDE, got "${spotText}"`);
  }
  if (bearingsText) {
    const bearings = parseBearings(bearingsText);
    if (bearings) return { view: "map", bearings };
    return makeInvalidRoute(`bearings must list CAMERA:DEGREES:SIGMA once per camera, got "${bearingsText}"`);
  }
  return node ? { view: "map", node } : { view: "map" };
}

/** An unknown address is the wall. */
export function parseRoute(hash: string): Route | InvalidRoute {
  const [path = "", query = ""] = hash.split("?");
  // URLSearchParams would turn the sign of a UTC offset into a space.
  const parameters = new URLSearchParams(query.replace(/\+(?=\d\d:?\d\d(&|$))/g, "%2B"));
  const camera = /^#\/camera\/(\d{1,9})\/?$/.exec(path)?.[1];
  if (camera) {
    const live = { view: "camera", camera: Number(camera) } as const;
    const timeText = parameters.get("at");
    if (timeText === null) return live;
    const atUtcMs = parseTime(timeText);
    if (atUtcMs instanceof Error) return { view: "invalid", error: atUtcMs, fallback: live };
    const blockText = parameters.get("block") ?? "";
    return /^\d{1,20}$/.test(blockText) ? { ...live, atUtcMs, block: BigInt(blockText) } : { ...live, atUtcMs };
  }
  if (path === "#/overview") return { view: "overview" };
  const incidents = /^#\/incidents(?:\/([0-9a-f]{1,16}))?\/?$/.exec(path);
  if (incidents) return { view: "incidents", incident: incidents[1] };
  if (path === "#/map") return parseMapRoute(parameters);
  const cameras = parameters.get("cameras");
  return { view: "wall", cameras: cameras === null ? undefined : parseCameraIds(cameras) };
}

function formatBearing({ camera, bearingDeg, sigmaDeg, elevation }: Bearing): string {
  const anglesDeg = [bearingDeg, sigmaDeg, ...(elevation ? [elevation.angleDeg, elevation.sigmaDeg] : [])];
  return [camera, ...anglesDeg.map((angleDeg) => angleDeg.toFixed(2))].join(":");
}

export function formatRoute(route: Route): string {
  switch (route.view) {
    case "wall":
      return route.cameras ? `#/wall?cameras=${route.cameras.join(",")}` : "#/wall";
    case "overview":
      return "#/overview";
    case "incidents":
      return route.incident ? `#/incidents/${route.incident}` : "#/incidents";
    case "map":
      if (route.spot) return `#/map?spot=${route.spot.lat.toFixed(5)},${route.spot.lng.toFixed(5)}`;
      if (route.bearings?.length) return `#/map?bearings=${route.bearings.map(formatBearing).join(",")}`;
      return route.node ? `#/map?node=${route.node}` : "#/map";
    case "camera": {
      const query = route.atUtcMs === undefined ? "" : `?at=${new Date(Math.ceil(route.atUtcMs)).toISOString()}`;
      return `#/camera/${route.camera}${query}${query && route.block ? `&block=${String(route.block)}` : ""}`;
    }
  }
}
