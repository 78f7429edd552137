import type { TimelineReply } from "./api";
import { DAY_MS, formatDuration, getZoneOffsetMs, HOUR_MS, MINUTE_MS, SECOND_MS } from "./time_text";

/** Adjacent blocks' times differ by rounding and jitter. */
const MIN_GAP_MS = 20;
const TICK_STEPS_MS = [
  ...[5, 15, 30].map((count) => count * SECOND_MS),
  ...[1, 2, 5, 15, 30].map((count) => count * MINUTE_MS),
  ...[1, 3, 6, 12].map((count) => count * HOUR_MS),
  ...[1, 2, 7].map((count) => count * DAY_MS),
];

export interface Span {
  beginUtcMs: number;
  endUtcMs: number;
}

export interface Footage {
  saved: Span[];
  /** Footage with more holes than the archive lists. */
  partial: Span[];
  /** Too few archive nodes answered to tell. */
  unavailable: Span[];
  /** The archive has confirmed that it holds nothing. */
  gaps: Span[];
  /** The camera was switched off to spare its battery. These are not among the gaps. */
  reserve: Span[];
  /** Saved footage whose dates are estimates. */
  estimated: Span[];
}

export const getDurationMs = (span: Span): number => span.endUtcMs - span.beginUtcMs;

export function parseSpan({ begin, end }: { begin: string; end: string }): Span {
  return { beginUtcMs: Date.parse(begin), endUtcMs: Date.parse(end) };
}

export function formatSpanQuery(span: Span): string {
  return `begin=${new Date(span.beginUtcMs).toISOString()}&end=${new Date(span.endUtcMs).toISOString()}`;
}

/** The gaps are the parts of `range` that `reply` does not list. */
export function parseFootage(reply: TimelineReply, range: Span): Footage {
  const footage: Footage = {
    saved: reply.spans.map(parseSpan),
    partial: (reply.partial ?? []).map(parseSpan),
    unavailable: reply.complete ? [] : reply.unavailable.map(parseSpan),
    gaps: [],
    reserve: (reply.reserve ?? []).map(parseSpan),
    estimated: (reply.estimated_dates ?? []).map(parseSpan),
  };
  const listed = [...footage.saved, ...footage.partial, ...footage.unavailable, ...footage.reserve].sort(
    (left, right) => left.beginUtcMs - right.beginUtcMs,
  );
  let beginUtcMs = range.beginUtcMs;
  for (const span of [...listed, { beginUtcMs: Infinity, endUtcMs: Infinity }]) {
    const endUtcMs = Math.min(span.beginUtcMs, range.endUtcMs);
    if (endUtcMs - beginUtcMs >= MIN_GAP_MS) footage.gaps.push({ beginUtcMs, endUtcMs });
    beginUtcMs = Math.max(beginUtcMs, span.endUtcMs);
  }
  return footage;
}

/** `futureMs` is the length of the range's part after the present, if positive. */
export function describeFootage(footage: Footage, futureMs: number): string {
  const { saved, partial, gaps, reserve, unavailable, estimated } = footage;
  const formatTotal = (spans: Span[]): string =>
    formatDuration(spans.reduce((sum, span) => sum + getDurationMs(span), 0));
  return [
    saved.length > 0 ? `${formatTotal(saved)} of footage.` : unavailable.length + partial.length === 0 && "No footage.",
    partial.length > 0 && `${formatTotal(partial)} of footage with many gaps.`,
    gaps.length > 0 && `${formatTotal(gaps)} missing in ${gaps.length} ${gaps.length === 1 ? "gap" : "gaps"}.`,
    reserve.length > 0 && `${formatTotal(reserve)} in reserve mode.`,
    unavailable.length > 0 && `The archive cannot confirm ${formatTotal(unavailable)}.`,
    estimated.length > 0 && `The times of ${formatTotal(estimated)} are estimates.`,
    futureMs > 0 && `The last ${formatDuration(futureMs)} are in the future.`,
  ]
    .filter(Boolean)
    .join(" ");
}

/** Returns at most `maxCount` + 1 round local times in `range`. */
export function listTickTimes(range: Span, maxCount: number): number[] {
  const stepMs = TICK_STEPS_MS.find((candidate) => getDurationMs(range) / candidate <= maxCount) ?? 30 * DAY_MS;
  const offsetMs = getZoneOffsetMs(range.beginUtcMs);
  const times: number[] = [];
  let timeMs = Math.ceil((range.beginUtcMs + offsetMs) / stepMs) * stepMs - offsetMs;
  for (; timeMs <= range.endUtcMs + HOUR_MS; timeMs += stepMs) {
    // Longer steps stay on round times after a change of the zone's offset.
    const shiftMs = stepMs > HOUR_MS ? offsetMs - getZoneOffsetMs(timeMs) : 0;
    if (timeMs + shiftMs <= range.endUtcMs) times.push(timeMs + shiftMs);
  }
  return times;
}
