import { type GeoPoint, parseGeoPoint } from "../map/geometry";
import { parseTime } from "./time_text";

export const MAX_WALL_SIZE = 16;

/** Everything that a link can name. */
export type Route =
  | { view: "wall"; cameras?: number[] }
  | { view: "overview" }
  | { view: "map"; node?: string; spot?: GeoPoint }
  | { view: "camera"; camera: number; atUtcMs?: number };

/** Drops invalid and repeated IDs, and those beyond MAX_WALL_SIZE. */
export function parseCameraIds(text: string): number[] {
  const ids = text.split(",").filter((id) => /^\d{1,9}$/.test(id));
  return [...new Set(ids.map(Number))].slice(0, MAX_WALL_SIZE);
}

/** An unknown address is the wall. */
export function parseRoute(hash: string): Route {
  const [path = "", query] = hash.split("?");
  const parameters = new URLSearchParams(query);
  const camera = /^#\/camera\/(\d{1,9})$/.exec(path)?.[1];
  if (camera) {
    const atUtcMs = parseTime(parameters.get("at") ?? "");
    return { view: "camera", camera: Number(camera), atUtcMs: typeof atUtcMs === "number" ? atUtcMs : undefined };
  }
  if (path === "#/overview") return { view: "overview" };
  if (path === "#/map") {
    return {
      view: "map",
      node: parameters.get("node") ?? undefined,
      spot: parseGeoPoint(parameters.get("spot") ?? ""),
    };
  }
  const cameras = parameters.get("cameras");
  return { view: "wall", cameras: cameras === null ? undefined : parseCameraIds(cameras) };
}

export function formatRoute(route: Route): string {
  switch (route.view) {
    case "wall":
      return route.cameras ? `#/wall?cameras=${route.cameras.join(",")}` : "#/wall";
    case "overview":
      return "#/overview";
    case "map":
      if (route.spot) return `#/map?spot=${route.spot.lat.toFixed(5)},${route.spot.lng.toFixed(5)}`;
      return route.node ? `#/map?node=${route.node}` : "#/map";
    case "camera": {
      const query = route.atUtcMs === undefined ? "" : `?at=${new Date(Math.ceil(route.atUtcMs)).toISOString()}`;
      return `#/camera/${route.camera}${query}`;
    }
  }
}
