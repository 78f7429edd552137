// A spherical Earth errs by under 0.5%, far less than a camera's surveyed bearing.
import type { Site } from "../app/api";

const EARTH_RADIUS_KM = 6371;
const RADIANS_PER_DEGREE = Math.PI / 180;

export interface GeoPoint {
  lat: number;
  lng: number;
}

export interface Sighting {
  camera: number;
  distanceKm: number;
  /** From the camera to the spot, clockwise from true north. */
  bearingDeg: number;
  /** The site has no bearing or no field of view, so the camera may face elsewhere. */
  isDirectionUnknown: boolean;
}

export const getPosition = (site: Site): GeoPoint => ({ lat: site.latitude_deg, lng: site.longitude_deg });

/** Returns undefined unless `node` is a camera. */
export function parseCameraNode(node: string): number | undefined {
  return /^camera:\d+$/.test(node) ? Number(node.slice("camera:".length)) : undefined;
}

/** A removed camera keeps its site, for its footage. `cameras` is empty until it has been loaded. */
export function isRemovedCamera(node: string, cameras: ReadonlyMap<number, unknown>): boolean {
  const camera = parseCameraNode(node);
  return camera !== undefined && cameras.size > 0 && !cameras.has(camera);
}

export function computeCourse(from: GeoPoint, to: GeoPoint): { distanceKm: number; bearingDeg: number } {
  const fromLat = from.lat * RADIANS_PER_DEGREE;
  const toLat = to.lat * RADIANS_PER_DEGREE;
  const deltaLng = (to.lng - from.lng) * RADIANS_PER_DEGREE;
  const east = Math.cos(toLat) * Math.sin(deltaLng);
  const north = Math.cos(fromLat) * Math.sin(toLat) - Math.sin(fromLat) * Math.cos(toLat) * Math.cos(deltaLng);
  const up = Math.sin(fromLat) * Math.sin(toLat) + Math.cos(fromLat) * Math.cos(toLat) * Math.cos(deltaLng);
  return {
    distanceKm: EARTH_RADIUS_KM * Math.atan2(Math.hypot(east, north), up),
    bearingDeg: (Math.atan2(east, north) / RADIANS_PER_DEGREE + 360) % 360,
  };
}

/** Returns the point that lies `distanceKm` due north. */
export function moveNorth(point: GeoPoint, distanceKm: number): GeoPoint {
  return { lat: point.lat + distanceKm / EARTH_RADIUS_KM / RADIANS_PER_DEGREE, lng: point.lng };
}

/** Lists the cameras whose view cone holds `spot`, nearest first, and then those that may face it. Ignores terrain. */
export function findSightings(sites: Iterable<Site>, spot: GeoPoint, rangeKm: number): Sighting[] {
  const sightings: Sighting[] = [];
  for (const site of sites) {
    const camera = parseCameraNode(site.node);
    if (camera === undefined) continue;
    const course = computeCourse(getPosition(site), spot);
    const isDirectionUnknown =
      site.field_of_view_deg === null || (site.bearing_deg === null && site.field_of_view_deg < 360);
    const offAxisDeg = Math.abs(((course.bearingDeg - (site.bearing_deg ?? 0) + 540) % 360) - 180);
    const isInView = isDirectionUnknown || offAxisDeg <= (site.field_of_view_deg ?? 360) / 2;
    if (isInView && course.distanceKm <= rangeKm) sightings.push({ camera, ...course, isDirectionUnknown });
  }
  return sightings.sort(
    (left, right) =>
      Number(left.isDirectionUnknown) - Number(right.isDirectionUnknown) || left.distanceKm - right.distanceKm,
  );
}

const ANGLE = String.raw`([+-]?\d+(?:\.\d+)?)\s*°?\s*(?:(\d+(?:\.\d+)?)\s*['′]\s*)?(?:(\d+(?:\.\d+)?)\s*["″]\s*)?`;
const POINT_PATTERN = new RegExp(String.raw`^\s*${ANGLE}([NS])?[\s,;]+${ANGLE}([EW])?\s*$`, "i");

function parseAngle([degrees = "", minutes = "0", seconds = "0", hemisphere = ""]: (string | undefined)[]): number {
  if (Number(minutes) >= 60 || Number(seconds) >= 60) return NaN;
  const magnitude = Math.abs(Number(degrees)) + Number(minutes) / 60 + Number(seconds) / 3600;
  return degrees.startsWith("-") || /[SW]/i.test(hemisphere) ? -magnitude : magnitude;
}

/** Moves leading hemisphere letters to the end, and gives minutes and seconds their ASCII marks. */
function normalizeGeoPoint(text: string): string {
  const addMarks = (_: string, degrees: string, minutes: string, seconds?: string): string =>
    `${degrees}°${minutes}'${seconds ? `${seconds}"` : ""}`;
  return text
    .replace(/^\s*([NS])(.+?)[\s,;]*([EW])(.+)$/i, "$2$1 $4$3")
    .replace(/(?<![\d.])(\d+)°? +(\d+(?:\.\d+)?)(?: +(\d+(?:\.\d+)?))? *(?=[NSEW])/gi, addMarks)
    .replace(/''|”/g, '"')
    .replaceAll("’", "'")
    .replaceAll("º", "°")
    .replaceAll("−", "-");
}

/** Accepts latitude and longitude as `45.02, -119.97`, `45°01'12"N 119°58.2'W` or `N 45 01.2 W 119 58.2`. */
export function parseGeoPoint(text: string): GeoPoint | undefined {
  const match = text.length <= 80 && POINT_PATTERN.exec(normalizeGeoPoint(text));
  if (!match) return undefined;
  const point = { lat: parseAngle(match.slice(1, 5)), lng: parseAngle(match.slice(5)) };
  return Math.abs(point.lat) <= 90 && Math.abs(point.lng) <= 180 ? point : undefined;
}

export function formatGeoPoint(point: GeoPoint): string {
  return `${point.lat.toFixed(4)}, ${point.lng.toFixed(4)}`;
}
