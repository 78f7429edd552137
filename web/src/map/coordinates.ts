import type { GeoPoint } from "./geometry";

const MAX_TEXT_LENGTH = 80;
const NUMBER = String.raw`(\d+(?:\.\d+)?)`;
/** Degrees, minutes and seconds, each ended by its mark or a space, with a hemisphere before or after them. */
const ANGLE_PATTERN = new RegExp(
  String.raw`^([NSEW])? ?([+-])? ?${NUMBER}(?:(?: ?° ?| )${NUMBER}(?:(?: ?' ?| )${NUMBER} ?"?| ?')?| ?°)? ?([NSEW])?$`,
);

interface Angle {
  degrees: number;
  hemisphere: string | undefined;
}

function normalizeText(text: string): string {
  return text
    .toUpperCase()
    .replace(/[()[\]]|\b(LAT(ITUDE)?|LNG|LON(G(ITUDE)?)?)\b[.:=]?/g, " ")
    .replace(/[\p{Pd}−]/gu, "-")
    .replace(/[’′´]/g, "'")
    .replace(/''|[”″]/g, '"')
    .replace(/[º˚]/g, "°")
    .replace(/(?<=(?<![\d.])\d+)[-:](?=\d)/g, " ")
    .replace(/\s+/g, " ")
    .trim();
}

function parseAngle(text: string): Angle | undefined {
  const [, prefix, sign, degrees, minutes, seconds, suffix] = ANGLE_PATTERN.exec(text.trim()) ?? [];
  const parts = [degrees, minutes, seconds].filter((part) => part !== undefined);
  const hemisphere = prefix ?? suffix;
  const isNegative = hemisphere ? "SW".includes(hemisphere) : sign === "-";
  const isContradictory = Boolean(prefix && suffix) || (sign !== undefined && isNegative !== (sign === "-"));
  const hasInnerFraction = parts.slice(0, -1).some((part) => part.includes("."));
  if (!degrees || isContradictory || hasInnerFraction || parts.slice(1).some((part) => Number(part) >= 60)) return;
  const magnitude = parts.reduce((sum, part, index) => sum + Number(part) / 60 ** index, 0);
  return { degrees: isNegative ? -magnitude : magnitude, hemisphere };
}

/** The latitude is first, unless the hemispheres or `isSwapped` say otherwise. */
function combineAngles(first: Angle, second: Angle, isSwapped: boolean): GeoPoint | undefined {
  const isLongitude = ({ hemisphere }: Angle): boolean => hemisphere === "E" || hemisphere === "W";
  const [lat, lng] = isSwapped || isLongitude(first) ? [second, first] : [first, second];
  if (isLongitude(lat) || (lng.hemisphere && !isLongitude(lng))) return;
  return Math.abs(lat.degrees) <= 90 && Math.abs(lng.degrees) <= 180
    ? { lat: lat.degrees, lng: lng.degrees }
    : undefined;
}

/**
 * Accepts decimal degrees, or degrees with minutes and seconds, with signs or hemispheres. Returns undefined unless
 * `text` has exactly one reading, so `44 03.6`, which may be a latitude alone, is refused.
 */
export function parseGeoPoint(text: string): GeoPoint | undefined {
  if (text.length > MAX_TEXT_LENGTH) return;
  const normalized = normalizeText(text);
  if (parseAngle(normalized)) return;
  const isSwapped = /(LNG|LON).*LAT/is.test(text);
  const readings = new Map<string, GeoPoint>();
  for (const { 0: separator, index } of normalized.matchAll(/[,;/ ]|(?=[NSEW+-])|(?<=[NSEW])/g)) {
    const [first, second] = [normalized.slice(0, index), normalized.slice(index + separator.length)].map(parseAngle);
    const point = first && second && combineAngles(first, second, isSwapped);
    if (point) readings.set(`${point.lat} ${point.lng}`, point);
  }
  return readings.size === 1 ? [...readings.values()][0] : undefined;
}

export function formatGeoPoint(point: GeoPoint): string {
  return `${point.lat.toFixed(4)}, ${point.lng.toFixed(4)}`;
}
