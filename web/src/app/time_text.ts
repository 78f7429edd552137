// Times are shown in the browser's zone with their UTC offset, so the hour that repeats each autumn is unambiguous.

export const SECOND_MS = 1000;
export const MINUTE_MS = 60 * SECOND_MS;
export const HOUR_MS = 60 * MINUTE_MS;
export const DAY_MS = 24 * HOUR_MS;

export function getZoneOffsetMs(utcMs: number): number {
  return -new Date(utcMs).getTimezoneOffset() * MINUTE_MS;
}

function formatLocalIso(utcMs: number): string {
  return new Date(utcMs + getZoneOffsetMs(utcMs)).toISOString();
}

export const formatDate = (utcMs: number): string => formatLocalIso(utcMs).slice(0, 10);
export const formatClock = (utcMs: number): string => formatLocalIso(utcMs).slice(11, 19);

export function formatZoneOffset(utcMs: number): string {
  const offsetMs = getZoneOffsetMs(utcMs);
  return `${offsetMs < 0 ? "-" : "+"}${new Date(Math.abs(offsetMs)).toISOString().slice(11, 16)}`;
}

export function formatTime(utcMs: number): string {
  return `${formatDate(utcMs)} ${formatClock(utcMs)} ${formatZoneOffset(utcMs)}`;
}

export function formatDuration(durationMs: number): string {
  if (durationMs < 9950) return `${(durationMs / SECOND_MS).toFixed(1)} s`;
  if (durationMs < 99.5 * SECOND_MS) return `${Math.round(durationMs / SECOND_MS)} s`;
  if (durationMs < 99.5 * MINUTE_MS) return `${Math.round(durationMs / MINUTE_MS)} min`;
  return durationMs < 2 * DAY_MS ? `${(durationMs / HOUR_MS).toFixed(1)} h` : `${Math.round(durationMs / DAY_MS)} days`;
}

const TIME_PATTERN = /^(\d{4}-\d\d-\d\d)[T ]+(\d\d?:\d\d)(:\d\d(?:\.\d+)?)? *(?:(Z)|([+-])([01]\d):?([0-5]\d))?$/i;

/** Accepts formatTime's output and RFC 3339. Without an offset the time is local. */
export function parseTime(text: string): number | Error {
  const [, date, clock = "", seconds = ":00", zulu, sign, hours, minutes] = TIME_PATTERN.exec(text.trim()) ?? [];
  const localMs = Date.parse(`${date ?? ""}T${clock.padStart(5, "0")}${seconds}Z`);
  // Date.parse rolls February 30 over into March.
  if (Number.isNaN(localMs) || new Date(localMs).toISOString().slice(0, 10) !== date) {
    return new Error(`a time must have the form YYYY-MM-DD HH:MM:SS, got "${text}"`);
  }
  if (zulu) return localMs;
  if (sign) return localMs - Number(`${sign}1`) * (Number(hours) * HOUR_MS + Number(minutes) * MINUTE_MS);

  const offsets = new Set([getZoneOffsetMs(localMs - DAY_MS), getZoneOffsetMs(localMs + DAY_MS)]);
  const [first, second] = [...offsets]
    .filter((offsetMs) => getZoneOffsetMs(localMs - offsetMs) === offsetMs)
    .map((offsetMs) => localMs - offsetMs);
  if (first === undefined) return new Error(`${text} does not exist in this time zone`);
  if (second === undefined) return first;
  return new Error(`${text} occurs twice; add ${formatZoneOffset(first)} or ${formatZoneOffset(second)}`);
}

const CLOCK_PATTERN = /^\s*(\d\d?):?(\d\d)(:\d\d(?:\.\d+)?)?\s*(?:([ap])\.?m\.?)?\s*(z|[+-][\d:]+)?\s*$/i;
/** A time of day this close to the reference is meant even if midnight lies between them. */
const NEARBY_MS = 3 * HOUR_MS;

/**
 * As parseTime, but also accepts a time of day. That is on the day of `referenceUtcMs`, unless it occurs within
 * NEARBY_MS of it on another day. It is never after `nowUtcMs`.
 */
export function parseTimeNear(text: string, referenceUtcMs: number, nowUtcMs: number): number | Error {
  const [, hours, minutes = "", seconds = "", meridiem, offset = ""] = CLOCK_PATTERN.exec(text) ?? [];
  if (hours === undefined) return parseTime(text);
  const hour = meridiem && Number(hours) <= 12 ? (Number(hours) % 12) + (/p/i.test(meridiem) ? 12 : 0) : hours;
  const candidates = [0, -1, 1].map((dayOffset) => {
    const date = new Date(Date.parse(formatDate(referenceUtcMs)) + dayOffset * DAY_MS).toISOString().slice(0, 10);
    const result = parseTime(`${date} ${hour}:${minutes}${seconds}${offset}`);
    // A time that is skipped or repeated is near enough to be meant, and then needs its error.
    const estimate = parseTime(`${date} ${hour}:${minutes}${seconds}${formatZoneOffset(referenceUtcMs - DAY_MS)}`);
    return { result, utcMs: [result, estimate].find((time) => typeof time === "number") ?? -Infinity };
  });
  const past = candidates.filter(({ utcMs }) => utcMs <= nowUtcMs);
  const nearby = past.find(({ utcMs }) => Math.abs(utcMs - referenceUtcMs) <= NEARBY_MS);
  return (nearby ?? past[0])?.result ?? new Error(`${text} is in the future`);
}
