// A spherical Earth errs by under 0.5%, far less than a camera's surveyed bearing.
import type { Coordinates, Sightline, Site } from "../app/api";

const EARTH_RADIUS_KM = 6371;
export const RADIANS_PER_DEGREE = Math.PI / 180;
/** A spot that is further from every site has probably been mistyped. */
export const MAX_SPOT_DISTANCE_KM = 150;

/** Of a picture's height to its width. */
const PICTURE_ASPECT = 9 / 16;
/** Without terrain, a spot is taken to lie between these heights relative to a hilltop camera. */
const SPOT_HEIGHTS_KM = { min: -1, max: 0.2 };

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
  /** Undefined without terrain. */
  sightline?: Sightline;
}

export const getPosition = (site: Coordinates): GeoPoint => ({ lat: site.latitude_deg, lng: site.longitude_deg });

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

/** Follows a great circle. */
export function movePoint(from: GeoPoint, bearingDeg: number, distanceKm: number): GeoPoint {
  const [lat, bearing] = [from.lat * RADIANS_PER_DEGREE, bearingDeg * RADIANS_PER_DEGREE];
  const arc = distanceKm / EARTH_RADIUS_KM;
  const sinLat = Math.sin(lat) * Math.cos(arc) + Math.cos(lat) * Math.sin(arc) * Math.cos(bearing);
  const deltaLng = Math.atan2(
    Math.sin(bearing) * Math.sin(arc) * Math.cos(lat),
    Math.cos(arc) - Math.sin(lat) * sinLat,
  );
  return { lat: Math.asin(sinLat) / RADIANS_PER_DEGREE, lng: from.lng + deltaLng / RADIANS_PER_DEGREE };
}

/** Returns the difference in [-180, 180), for angles in [0, 360]. */
export function subtractAngles(leftDeg: number, rightDeg: number): number {
  return ((leftDeg - rightDeg + 540) % 360) - 180;
}

/** Whether the picture's rows can hold a spot at `distanceKm`, or `plumeHeightM` of smoke above it. */
function isInVerticalView(
  site: Site,
  distanceKm: number,
  sightline: Sightline | undefined,
  plumeHeightM: number,
): boolean {
  const { tilt_deg = 0, field_of_view_deg } = site;
  const halfWidth = Math.tan((Math.min(field_of_view_deg ?? 180, 179) / 2) * RADIANS_PER_DEGREE);
  const [tilt, halfHeight] = [tilt_deg * RADIANS_PER_DEGREE, Math.atan(halfWidth * PICTURE_ASPECT)];
  const min = sightline ? distanceKm * Math.tan(sightline.elevation_deg * RADIANS_PER_DEGREE) : SPOT_HEIGHTS_KM.min;
  const max = sightline ? min + Math.max(plumeHeightM - sightline.hidden_height_m, 0) / 1000 : SPOT_HEIGHTS_KM.max;
  return tilt - halfHeight <= Math.atan2(max, distanceKm) && tilt + halfHeight >= Math.atan2(min, distanceKm);
}

export const isHidden = (sightline: Sightline | undefined, plumeHeightM: number): boolean =>
  sightline !== undefined && sightline.hidden_height_m > plumeHeightM;

const computeLatitudeDistanceKm = (site: Site, point: GeoPoint): number =>
  Math.abs(site.latitude_deg - point.lat) * RADIANS_PER_DEGREE * EARTH_RADIUS_KM;

/** A quick selection by latitude, which includes every site within `rangeKm`. */
export const listSitesNear = (sites: Site[], point: GeoPoint, rangeKm: number): Site[] =>
  sites.filter((site) => computeLatitudeDistanceKm(site, point) <= rangeKm);

/** Lists the cameras whose view cone holds `spot`, hidden or not, nearest first, and then those that may face it. */
export function findSightings(
  sites: Iterable<Site>,
  spot: GeoPoint,
  rangeKm: number,
  sightlines?: ReadonlyMap<number, Sightline>,
  plumeHeightM = 0,
): Sighting[] {
  const sightings: Sighting[] = [];
  for (const site of sites) {
    const camera = parseCameraNode(site.node);
    if (camera === undefined) continue;
    const course = computeCourse(getPosition(site), spot);
    const isDirectionUnknown =
      site.field_of_view_deg === null || (site.bearing_deg === null && site.field_of_view_deg < 360);
    const offAxisDeg = Math.abs(subtractAngles(course.bearingDeg, site.bearing_deg ?? 0));
    const sightline = sightlines?.get(camera);
    const isInView =
      isDirectionUnknown ||
      (offAxisDeg <= (site.field_of_view_deg ?? 360) / 2 &&
        isInVerticalView(site, course.distanceKm, sightline, plumeHeightM));
    if (isInView && course.distanceKm <= rangeKm) sightings.push({ camera, ...course, isDirectionUnknown, sightline });
  }
  return sightings.sort(
    (left, right) =>
      Number(left.isDirectionUnknown) - Number(right.isDirectionUnknown) || left.distanceKm - right.distanceKm,
  );
}

/** Returns the distance from `point` to the nearest site, or 0 if there is none. */
export function findSiteDistanceKm(sites: Iterable<Site>, point: GeoPoint): number {
  let minKm = Infinity;
  for (const site of sites) {
    if (computeLatitudeDistanceKm(site, point) < minKm)
      minKm = Math.min(minKm, computeCourse(getPosition(site), point).distanceKm);
  }
  return minKm === Infinity ? 0 : minKm;
}

/** Returns a point near the sites that differs from `point` only in signs or in the order of its coordinates. */
export function findIntendedSpot(sites: Site[], { lat, lng }: GeoPoint): GeoPoint | undefined {
  const signs = [1, -1];
  return [
    { lat, lng },
    { lat: lng, lng: lat },
  ]
    .flatMap((point) =>
      signs.flatMap((north) => signs.map((east) => ({ lat: north * point.lat, lng: east * point.lng }))),
    )
    .find((point) => Math.abs(point.lat) <= 90 && findSiteDistanceKm(sites, point) <= MAX_SPOT_DISTANCE_KM);
}
