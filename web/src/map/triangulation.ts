// Bearings from pictures, and the position at which they cross.
import type { CameraPose, Site } from "../app/api";
import { computeCourse, type GeoPoint, getPosition, movePoint, RADIANS_PER_DEGREE, subtractAngles } from "./geometry";

/** The standard deviation assumed for a site's surveyed bearing and tilt. */
const SURVEY_SIGMA_DEG = 1;
/** The standard deviation of a click, as a fraction of the picture's width. */
const CLICK_SIGMA = 0.005;
/** A wider picture is a panorama or a fisheye, whose columns are equal angles apart. */
const MAX_RECTILINEAR_FIELD_DEG = 120;
/** The radius, in standard deviations, that holds 95% of a two-dimensional normal distribution. */
const CONFIDENCE_SCALE = Math.sqrt(-2 * Math.log(0.05));
const ITERATION_COUNT = 6;
/** Nearer than this to a camera, its bearing says nothing. */
const MIN_DISTANCE_KM = 0.02;

export interface Bearing {
  camera: number;
  /** Clockwise from true north. */
  bearingDeg: number;
  sigmaDeg: number;
  /** Above the horizontal. With terrain, it gives the distance. */
  elevation?: { angleDeg: number; sigmaDeg: number };
}

export interface Pose {
  bearingDeg: number;
  fieldOfViewDeg: number;
}

/** An ellipse that holds the position with a probability of 95%. */
export interface Fix {
  position: GeoPoint;
  majorRadiusKm: number;
  minorRadiusKm: number;
  majorAxisDeg: number;
  /** The bearings miss each other by more than their errors explain. The ellipse is enlarged to match. */
  isInconsistent: boolean;
}

/** Of a fixed camera. */
export function getPose(site: Site | undefined): CameraPose | undefined {
  if (!site || site.bearing_deg === null || site.field_of_view_deg === null) return;
  const { bearing_deg, tilt_deg = 0, field_of_view_deg } = site;
  return { bearing_deg, tilt_deg, field_of_view_deg, moving: false };
}

const computeTangent = (angleDeg: number): number => Math.tan(angleDeg * RADIANS_PER_DEGREE);

/** `fraction` is 0 at the picture's left edge and 1 at its right edge. The camera is taken to be level. */
export function convertColumnToBearing(camera: number, pose: Pose, fraction: number): Bearing {
  const { fieldOfViewDeg } = pose;
  const linearDeg = (fraction - 0.5) * fieldOfViewDeg;
  const offsetDeg =
    fieldOfViewDeg > MAX_RECTILINEAR_FIELD_DEG
      ? linearDeg
      : Math.atan((2 * fraction - 1) * computeTangent(fieldOfViewDeg / 2)) / RADIANS_PER_DEGREE;
  // Barrel distortion puts a real lens between the two projections.
  const sigmaDeg = Math.hypot(SURVEY_SIGMA_DEG, CLICK_SIGMA * fieldOfViewDeg, (offsetDeg - linearDeg) / 2);
  return { camera, bearingDeg: (pose.bearingDeg + offsetDeg + 360) % 360, sigmaDeg };
}

/** The elevation of the point that is `right` and `up` picture widths from the center. */
export function convertPointToElevation(
  { tilt_deg, field_of_view_deg }: Pick<CameraPose, "tilt_deg" | "field_of_view_deg">,
  right: number,
  up: number,
): Bearing["elevation"] {
  const linearDeg = tilt_deg + up * field_of_view_deg;
  const [tilt, scale] = [tilt_deg * RADIANS_PER_DEGREE, 2 * computeTangent(field_of_view_deg / 2)];
  const sine = (Math.sin(tilt) + up * scale * Math.cos(tilt)) / Math.hypot(1, right * scale, up * scale);
  const angleDeg = field_of_view_deg > MAX_RECTILINEAR_FIELD_DEG ? linearDeg : Math.asin(sine) / RADIANS_PER_DEGREE;
  const sigmaDeg = Math.hypot(SURVEY_SIGMA_DEG, CLICK_SIGMA * field_of_view_deg, (angleDeg - linearDeg) / 2);
  return Math.abs(angleDeg) < 90 ? { angleDeg, sigmaDeg } : undefined;
}

/** The level camera whose columns have the same bearings as the row `up` picture widths above the center. */
export function computeLevelPose({ bearing_deg, tilt_deg, field_of_view_deg }: CameraPose, up: number): Pose {
  if (field_of_view_deg > MAX_RECTILINEAR_FIELD_DEG)
    return { bearingDeg: bearing_deg, fieldOfViewDeg: field_of_view_deg };
  const [tilt, halfWidth] = [tilt_deg * RADIANS_PER_DEGREE, computeTangent(field_of_view_deg / 2)];
  const forward = Math.cos(tilt) - 2 * up * halfWidth * Math.sin(tilt);
  return { bearingDeg: bearing_deg, fieldOfViewDeg: (2 * Math.atan2(halfWidth, forward)) / RADIANS_PER_DEGREE };
}

/** The inverse of convertColumnToBearing. Returns undefined for a bearing outside the picture. */
export function convertBearingToColumn({ bearingDeg, fieldOfViewDeg }: Pose, targetDeg: number): number | undefined {
  const offsetDeg = subtractAngles(targetDeg, bearingDeg);
  if (Math.abs(offsetDeg) > fieldOfViewDeg / 2) return;
  if (fieldOfViewDeg > MAX_RECTILINEAR_FIELD_DEG) return 0.5 + offsetDeg / fieldOfViewDeg;
  return 0.5 + computeTangent(offsetDeg) / computeTangent(fieldOfViewDeg / 2) / 2;
}

interface Ray extends Bearing {
  origin: GeoPoint;
}

/** The normal equations for a step, in km east and north, from `position` toward the rays. */
function sumNormalEquations(
  rays: Ray[],
  position: GeoPoint,
  hasDistances: boolean,
): Record<"ee" | "en" | "nn" | "east" | "north" | "chiSquare", number> {
  const sums = { ee: 0, en: 0, nn: 0, east: 0, north: 0, chiSquare: 0 };
  for (const { origin, bearingDeg, sigmaDeg } of rays) {
    const course = computeCourse(origin, position);
    const errorRad = subtractAngles(bearingDeg, course.bearingDeg) * RADIANS_PER_DEGREE;
    const offsetKm = course.distanceKm * Math.sin(errorRad);
    const sigmaKm = sigmaDeg * RADIANS_PER_DEGREE * (hasDistances ? Math.max(course.distanceKm, MIN_DISTANCE_KM) : 1);
    const [east, north] = [Math.cos(bearingDeg * RADIANS_PER_DEGREE), -Math.sin(bearingDeg * RADIANS_PER_DEGREE)];
    const weight = sigmaKm ** -2;
    sums.ee += weight * east * east;
    sums.en += weight * east * north;
    sums.nn += weight * north * north;
    sums.east += weight * east * offsetKm;
    sums.north += weight * north * offsetKm;
    sums.chiSquare += weight * offsetKm ** 2;
  }
  return sums;
}

/** Weighted least squares. Returns an Error that says why, if the bearings give no position. */
export function computeFix(bearings: Bearing[], sites: ReadonlyMap<string, Site>): Fix | Error {
  const rays = bearings.flatMap((bearing) => {
    const site = sites.get(`camera:${bearing.camera}`);
    return site ? [{ ...bearing, origin: getPosition(site) }] : [];
  });
  if (!rays[0] || rays.length < 2) return new Error("a position needs bearings from two cameras");

  const parallelError = new Error("the bearings are nearly parallel; add a camera that looks from another side");
  let position = rays[0].origin;
  for (let iteration = 0; iteration < ITERATION_COUNT; ++iteration) {
    const { ee, en, nn, east, north } = sumNormalEquations(rays, position, iteration > 0);
    const determinant = ee * nn - en ** 2;
    const [eastKm, northKm] = [(nn * east - en * north) / determinant, (ee * north - en * east) / determinant];
    if (!Number.isFinite(eastKm + northKm)) return parallelError;
    position = movePoint(position, Math.atan2(eastKm, northKm) / RADIANS_PER_DEGREE, Math.hypot(eastKm, northKm));
  }

  const { ee, en, nn, chiSquare } = sumNormalEquations(rays, position, true);
  const reducedChiSquare = rays.length > 2 ? chiSquare / (rays.length - 2) : 0;
  const isInconsistent = reducedChiSquare > CONFIDENCE_SCALE ** 2;
  const scale = CONFIDENCE_SCALE * (isInconsistent ? Math.sqrt(reducedChiSquare) : 1);
  const [mean, spread] = [(ee + nn) / 2, Math.hypot((ee - nn) / 2, en)];
  const [majorRadiusKm, minorRadiusKm] = [scale / Math.sqrt(mean - spread), scale / Math.sqrt(mean + spread)];
  const courses = rays.map((ray) => ({ ray, ...computeCourse(ray.origin, position) }));
  const maxDistanceKm = Math.max(...courses.map((course) => course.distanceKm));
  if (!isInconsistent && !(majorRadiusKm < maxDistanceKm / 2)) return parallelError;
  const isBehind = ({ ray, bearingDeg, distanceKm }: (typeof courses)[number]): boolean =>
    distanceKm < MIN_DISTANCE_KM || Math.abs(subtractAngles(ray.bearingDeg, bearingDeg)) > 90;
  if (courses.some(isBehind)) return new Error("the bearings do not cross in front of the cameras");
  const majorAxisDeg = (180 - Math.atan2(2 * en, ee - nn) / 2 / RADIANS_PER_DEGREE) % 180;
  return { position, majorRadiusKm, minorRadiusKm, majorAxisDeg, isInconsistent };
}
