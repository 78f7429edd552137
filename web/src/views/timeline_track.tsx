import type { JSX } from "preact";
import { useRef, useState } from "preact/hooks";
import type { Hold } from "../app/api";
import { type Footage, getDurationMs, listTickTimes, parseSpan, type Span } from "../app/footage";
import { useElementSize } from "../app/hooks";
import { formatClock, formatDate, formatDuration, formatTime, MINUTE_MS } from "../app/time_text";

const MIN_DRAG_PX = 8;
const MIN_GAP_WIDTH_PX = 2;
const TRACK_HEIGHT_PX = 30;

interface Props {
  range: Span;
  footage: Footage | null;
  cursorUtcMs: number;
  selection: Span | null;
  holds: Hold[];
  onSeek: (utcMs: number) => void;
  onSelect: (selection: Span) => void;
  onZoom: (factor: number, utcMs: number) => void;
}

export function TimelineTrack({
  range,
  footage,
  cursorUtcMs,
  selection,
  holds,
  onSeek,
  onSelect,
  onZoom,
}: Props): JSX.Element {
  const track = useRef<HTMLDivElement>(null);
  const { width } = useElementSize(track);
  const drag = useRef<{ startUtcMs: number; isSelecting: boolean } | null>(null);
  const [hoverUtcMs, setHoverUtcMs] = useState<number | null>(null);
  const msPerPixel = getDurationMs(range) / Math.max(width, 1);
  const getX = (utcMs: number): number => Math.min(Math.max((utcMs - range.beginUtcMs) / msPerPixel, -10), width + 10);
  const getEventTime = (event: MouseEvent): number => {
    const x = event.clientX - (track.current?.getBoundingClientRect().left ?? 0);
    return range.beginUtcMs + Math.min(Math.max(x, 0), width) * msPerPixel;
  };
  const formatPath = (spans: Span[] = [], minWidth = 0): string =>
    spans
      .map(({ beginUtcMs, endUtcMs }) => {
        const spanWidth = Math.max(getX(endUtcMs) - getX(beginUtcMs), minWidth);
        return `M${getX(beginUtcMs)} 0h${spanWidth}v${TRACK_HEIGHT_PX}h${-spanWidth}z`;
      })
      .join("");

  const handlePointerDown = (event: PointerEvent): void => {
    if (event.button !== 0) return;
    drag.current = { startUtcMs: getEventTime(event), isSelecting: false };
    track.current?.setPointerCapture(event.pointerId);
  };
  const handlePointerMove = (event: PointerEvent): void => {
    const utcMs = getEventTime(event);
    setHoverUtcMs(utcMs);
    if (!drag.current) return;
    const { startUtcMs } = drag.current;
    drag.current.isSelecting ||= Math.abs(utcMs - startUtcMs) > MIN_DRAG_PX * msPerPixel;
    if (drag.current.isSelecting)
      onSelect({ beginUtcMs: Math.min(startUtcMs, utcMs), endUtcMs: Math.max(startUtcMs, utcMs) });
  };
  const handlePointerUp = (): void => {
    if (drag.current?.isSelecting === false) onSeek(drag.current.startUtcMs);
    drag.current = null;
  };
  const handleWheel = (event: WheelEvent): void => {
    event.preventDefault();
    onZoom(1.003 ** event.deltaY, getEventTime(event));
  };

  const slackMs = MIN_GAP_WIDTH_PX * msPerPixel;
  const isHovered = (span: Span): boolean =>
    hoverUtcMs !== null && hoverUtcMs >= span.beginUtcMs - slackMs && hoverUtcMs <= span.endUtcMs + slackMs;
  const hoveredGap = footage?.gaps.find(isHovered);
  const tickTimes = listTickTimes(range, width / 110);
  const hasSeconds = tickTimes.some((utcMs) => utcMs % MINUTE_MS !== 0);
  const formatTick = (utcMs: number): string =>
    formatClock(utcMs) === "00:00:00" ? formatDate(utcMs) : formatClock(utcMs).slice(0, hasSeconds ? 8 : 5);
  return (
    <div
      class="track"
      ref={track}
      onPointerDown={handlePointerDown}
      onPointerMove={handlePointerMove}
      onPointerUp={handlePointerUp}
      onPointerCancel={() => (drag.current = null)}
      onPointerLeave={() => setHoverUtcMs(null)}
      onWheel={handleWheel}
    >
      <svg>
        <rect class="background" width="100%" height={TRACK_HEIGHT_PX} />
        <path class="reserve" d={formatPath(footage?.reserve, MIN_GAP_WIDTH_PX)} />
        <path class="saved" d={formatPath(footage?.saved)} />
        <pattern id="hatch" width={6} height={6} patternUnits="userSpaceOnUse" patternTransform="rotate(45)">
          <rect class="saved" width={6} height={6} />
          <rect class="gaps" width={2} height={6} />
        </pattern>
        <path class="partial" style={{ fill: "url(#hatch)" }} d={formatPath(footage?.partial, MIN_GAP_WIDTH_PX)} />
        <path class="estimated" d={formatPath(footage?.estimated, MIN_GAP_WIDTH_PX)} />
        <path class="unavailable" d={formatPath(footage?.unavailable, MIN_GAP_WIDTH_PX)} />
        <path class="gaps" d={formatPath(footage?.gaps, MIN_GAP_WIDTH_PX)} />
        <path class="held" transform="scale(1 0.2)" d={formatPath(holds.map(parseSpan), MIN_GAP_WIDTH_PX)} />
        <path class="selection" d={formatPath(selection ? [selection] : [], 1)} />
        {tickTimes.map((utcMs) => (
          <g key={utcMs} class="tick" transform={`translate(${getX(utcMs)} ${TRACK_HEIGHT_PX})`}>
            <line y2={16} />
            <text x={5} y={16}>
              {formatTick(utcMs)}
            </text>
          </g>
        ))}
        <rect class="cursor" x={getX(cursorUtcMs) - 2} y={-3} width={2} height={TRACK_HEIGHT_PX + 6} />
      </svg>
      {hoverUtcMs !== null && (
        <span class="hover" style={{ left: getX(hoverUtcMs), translate: `${(-100 * getX(hoverUtcMs)) / width}%` }}>
          {formatTime(hoverUtcMs)}
          {footage?.estimated.some(isHovered) && ", estimated time"}
          {footage?.partial.some(isHovered) && ", many gaps; zoom in to see them"}
          {footage?.reserve.some(isHovered) && ", reserve mode"}
          {hoveredGap && `, gap of ${formatDuration(getDurationMs(hoveredGap))}`}
        </span>
      )}
    </div>
  );
}
