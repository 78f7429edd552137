import type { JSX } from "preact";
import type { Span } from "../app/footage";
import { formatTime, parseTimeNear, SECOND_MS } from "../app/time_text";

export interface RangeText {
  begin: string;
  end: string;
}

/** Widens `range` to whole seconds. */
export function formatRange(range: Span): RangeText {
  return { begin: formatTime(range.beginUtcMs), end: formatTime(Math.ceil(range.endUtcMs / SECOND_MS) * SECOND_MS) };
}

/** A time of day is near `referenceUtcMs` for the start, and near the start for the end, which may be in the future. */
export function parseRange(text: RangeText, referenceUtcMs: number, nowUtcMs: number): Span | Error {
  const beginUtcMs = parseTimeNear(text.begin, referenceUtcMs, nowUtcMs);
  if (beginUtcMs instanceof Error) return beginUtcMs;
  const endUtcMs = parseTimeNear(text.end, beginUtcMs, Infinity);
  if (endUtcMs instanceof Error) return endUtcMs;
  return endUtcMs > beginUtcMs ? { beginUtcMs, endUtcMs } : new Error("the end must be after the start");
}

export function RangeFields({ text, onInput }: { text: RangeText; onInput: (text: RangeText) => void }): JSX.Element {
  return (
    <>
      <label>
        Start <input value={text.begin} onInput={(event) => onInput({ ...text, begin: event.currentTarget.value })} />
      </label>
      <label>
        End <input value={text.end} onInput={(event) => onInput({ ...text, end: event.currentTarget.value })} />
      </label>
    </>
  );
}
