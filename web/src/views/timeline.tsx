import type { ReadonlySignal } from "@preact/signals";
import type { JSX, TargetedKeyboardEvent } from "preact";
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Hold, TimelineReply } from "../app/api";
import { type Backend, useBackend } from "../app/backend";
import { type Footage, formatSpanQuery, getDurationMs, parseFootage, type Span } from "../app/footage";
import { useRenderInterval } from "../app/hooks";
import {
  DAY_MS,
  formatDate,
  formatDuration,
  formatTime,
  HOUR_MS,
  MINUTE_MS,
  parseTimeNear,
  SECOND_MS,
} from "../app/time_text";
import { showError } from "../app/toast";
import { TimelineTrack } from "./timeline_track";

const DURATIONS_MS = {
  "5 min": 5 * MINUTE_MS,
  "1 h": HOUR_MS,
  "12 h": 12 * HOUR_MS,
  "3 d": 3 * DAY_MS,
  "30 d": 30 * DAY_MS,
};
const MIN_DURATION_MS = 30 * SECOND_MS;
const MAX_DURATION_MS = DURATIONS_MS["30 d"];
/** The newest video is not a gap merely because it has yet to be saved. */
const SAVE_DELAY_MS = 3000;
/** Wheel events come in bursts, and each would start a request. */
const LOAD_DELAY_MS = 100;

/** The visible range. Without an end, it follows the present. */
interface View {
  durationMs: number;
  endUtcMs: number | null;
}

function getRange({ durationMs, endUtcMs }: View, nowUtcMs: number): Span {
  return { beginUtcMs: (endUtcMs ?? nowUtcMs) - durationMs, endUtcMs: endUtcMs ?? nowUtcMs };
}

export async function loadFootage(backend: Backend, camera: number, range: Span, gapRange = range): Promise<Footage> {
  return parseFootage(
    await backend.callApi<TimelineReply>(`cameras/${camera}/timeline?${formatSpanQuery(range)}`),
    gapRange,
  );
}

function useFootage(camera: number, view: View): Footage | null {
  const backend = useBackend();
  const [footage, setFootage] = useState<Footage | null>(null);
  useEffect(() => {
    let isCurrent = true;
    const load = async (): Promise<void> => {
      const nowUtcMs = backend.getUtcMs();
      const range = getRange(view, nowUtcMs);
      // The time before the archive's oldest footage is not a gap either.
      const retainedS = Math.max(
        0,
        ...(backend.status.peek()?.archives.map((node) => node.oldest_footage_age_s) ?? []),
      );
      const next = await loadFootage(backend, camera, range, {
        beginUtcMs: Math.max(range.beginUtcMs, nowUtcMs - retainedS * SECOND_MS),
        endUtcMs: Math.min(range.endUtcMs, nowUtcMs - SAVE_DELAY_MS),
      });
      if (isCurrent) setFootage(next);
    };
    let stopPolling: (() => void) | undefined;
    const intervalMs = Math.min(Math.max(view.durationMs / 1000, 2 * SECOND_MS), MINUTE_MS);
    const timer = setTimeout(() => (stopPolling = backend.startPolling(intervalMs, load)), LOAD_DELAY_MS);
    return () => {
      isCurrent = false;
      clearTimeout(timer);
      stopPolling?.();
    };
  }, [backend, camera, view]);
  return footage;
}

interface Props {
  camera: number;
  /** Null while live. */
  positionUtcMs: ReadonlySignal<number | null>;
  selection: Span | null;
  holds: Hold[];
  onSeek: (utcMs: number) => void;
  onSelect: (selection: Span | null) => void;
}

export function Timeline(props: Props): JSX.Element {
  const backend = useBackend();
  const nowUtcMs = backend.getUtcMs();
  const hasGatewayTime = backend.status.value !== null;
  useRenderInterval(SECOND_MS);
  const [view, setView] = useState<View>({ durationMs: DURATIONS_MS["5 min"], endUtcMs: null });
  const footage = useFootage(props.camera, view);
  const range = getRange(view, nowUtcMs);
  const positionUtcMs = props.positionUtcMs.value;

  /** Puts `utcMs` at `fraction` of the width. */
  const moveView = (durationMs: number, utcMs: number, fraction: number): void => {
    const endUtcMs = utcMs + (1 - fraction) * durationMs;
    setView({ durationMs, endUtcMs: endUtcMs < nowUtcMs - SECOND_MS ? endUtcMs : null });
  };
  const zoomView = (factor: number, utcMs: number): void => {
    const durationMs = Math.min(Math.max(view.durationMs * factor, MIN_DURATION_MS), MAX_DURATION_MS);
    moveView(durationMs, utcMs, (utcMs - range.beginUtcMs) / view.durationMs);
  };
  // The view follows a position that leaves it, but the user may pan away from the position.
  const previousPosition = useRef<number | null>(null);
  useLayoutEffect(() => {
    if (!hasGatewayTime) return;
    const previous = previousPosition.current;
    previousPosition.current = positionUtcMs;
    const isInView = (utcMs: number | null): boolean =>
      utcMs === null ? view.endUtcMs === null : utcMs >= range.beginUtcMs && utcMs <= range.endUtcMs;
    const hasJumped = Math.abs((positionUtcMs ?? nowUtcMs) - (previous ?? nowUtcMs)) > MINUTE_MS;
    if (previous === positionUtcMs || isInView(positionUtcMs) || !(isInView(previous) || hasJumped)) return;
    moveView(view.durationMs, positionUtcMs ?? nowUtcMs, 0.25);
  });

  const isPositionInView =
    positionUtcMs !== null && positionUtcMs >= range.beginUtcMs && positionUtcMs <= range.endUtcMs;
  const referenceUtcMs = isPositionInView
    ? positionUtcMs
    : range.endUtcMs - (view.endUtcMs === null ? 0 : view.durationMs / 2);
  return (
    <div class="timeline">
      <TimelineTrack {...props} {...{ range, footage }} cursorUtcMs={positionUtcMs ?? nowUtcMs} onZoom={zoomView} />
      <div class="toolbar">
        <div class="segments" role="group" aria-label="Timeline range">
          <button aria-label="Earlier" onClick={() => moveView(view.durationMs, range.beginUtcMs, 0.5)}>
            ‹
          </button>
          {Object.entries(DURATIONS_MS).map(([label, durationMs]) => (
            <button
              key={label}
              aria-pressed={durationMs === view.durationMs}
              onClick={() => moveView(durationMs, positionUtcMs ?? nowUtcMs, 0.5)}
            >
              {label}
            </button>
          ))}
          <button
            aria-label="Later"
            disabled={view.endUtcMs === null}
            onClick={() => moveView(view.durationMs, range.endUtcMs, 0.5)}
          >
            ›
          </button>
        </div>
        <TimeForm referenceUtcMs={referenceUtcMs} onSeek={props.onSeek} />
        {props.selection ? (
          <span class="selection-length">
            {formatDuration(getDurationMs(props.selection))} selected
            <button class="quiet" aria-label="Clear the selection" onClick={() => props.onSelect(null)}>
              ×
            </button>
          </span>
        ) : (
          <span class="muted grow hint">Drag to select, scroll to zoom.</span>
        )}
        <span class="swatches">
          <span class="swatch saved">Saved</span>
          {!!footage?.estimated.length && <span class="swatch estimated">Estimated time</span>}
          {!!footage?.partial.length && <span class="swatch partial">Many gaps</span>}
          {!!footage?.reserve.length && <span class="swatch reserve">Reserve</span>}
          <span class="swatch gaps">Gap</span>
          <span class="swatch unavailable">Archive unavailable</span>
          {props.holds.length > 0 && <span class="swatch held">Held</span>}
        </span>
      </div>
    </div>
  );
}

function TimeForm(props: { referenceUtcMs: number; onSeek: (utcMs: number) => void }): JSX.Element {
  const { referenceUtcMs, onSeek } = props;
  const backend = useBackend();
  const handleKey = ({ key, currentTarget: input }: TargetedKeyboardEvent<HTMLInputElement>): void => {
    if (key !== "Enter") return;
    const utcMs = parseTimeNear(input.value, referenceUtcMs, backend.getUtcMs());
    if (utcMs instanceof Error || utcMs > backend.getUtcMs()) {
      showError(utcMs instanceof Error ? utcMs : `${formatTime(utcMs)} is in the future`);
      return;
    }
    onSeek(utcMs);
    input.value = "";
    input.blur();
  };
  return (
    <input
      type="search"
      aria-label="Go to time"
      placeholder={`Go to ${formatDate(referenceUtcMs)} HH:MM`}
      onKeyDown={handleKey}
    />
  );
}
