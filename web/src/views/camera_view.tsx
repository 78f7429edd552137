import { useSignal } from "@preact/signals";
import type { JSX } from "preact";
import { useState } from "preact/hooks";
import { useBackend } from "../app/backend";
import type { Span } from "../app/footage";
import { useShortcuts } from "../app/hooks";
import { navigateToParent } from "../app/navigation";
import { formatRoute } from "../app/route";
import { MINUTE_MS, SECOND_MS } from "../app/time_text";
import { showToast } from "../app/toast";
import { CameraDetails } from "./camera_details";
import { ExportDialog } from "./export_dialog";
import { LivePicture } from "./picture";
import { PlaybackPicture } from "./playback_picture";
import { Timeline } from "./timeline";
import { ZoomArea } from "./zoom_area";

const SPEEDS = [1, 4, 20, 60, 300, 1800];
const SKIP_MS = 10 * SECOND_MS;
/** Newer video may not have reached the archive. */
const ARCHIVE_DELAY_MS = 1500;
/** A speed chosen while live replays as much footage as it shows in this time. */
const REPLAY_DURATION_MS = 15 * SECOND_MS;

/** After a click on a button, Space must still pause instead of pressing that button again. */
function preventButtonFocus(event: MouseEvent): void {
  if (event.target instanceof HTMLButtonElement) event.preventDefault();
}

/** A link to a moment opens paused. */
export function CameraView({ camera, atUtcMs }: { camera: number; atUtcMs?: number }): JSX.Element {
  const backend = useBackend();
  /** Null while live. It changes with every frame, so only the timeline subscribes to it. */
  const positionUtcMs = useSignal(atUtcMs ?? null);
  const [{ isLive, isPaused, speed, seekCount }, setPlayback] = useState({
    isLive: atUtcMs === undefined,
    isPaused: atUtcMs !== undefined,
    speed: 1,
    seekCount: 0,
  });
  const [selection, setSelection] = useState<Span | null>(null);
  const [exportRange, setExportRange] = useState<Span | null>(null);

  const getPosition = (): number => positionUtcMs.peek() ?? backend.getUtcMs() - ARCHIVE_DELAY_MS;
  const playLive = (): void => {
    positionUtcMs.value = null;
    setPlayback({ isLive: true, isPaused: false, speed: 1, seekCount });
  };
  const seekTo = (utcMs: number, changes: { isPaused?: boolean; speed?: number } = {}): void => {
    if (utcMs > backend.getUtcMs() - ARCHIVE_DELAY_MS) {
      playLive();
      return;
    }
    positionUtcMs.value = utcMs;
    setPlayback({ isLive: false, isPaused, speed, seekCount: seekCount + 1, ...changes });
  };
  const togglePause = (): void => {
    if (isLive) seekTo(getPosition(), { isPaused: true });
    else setPlayback({ isLive, isPaused: !isPaused, speed, seekCount });
  };
  const changeSpeed = (next: number | undefined): void => {
    if (next) seekTo(getPosition() - (isLive ? next * REPLAY_DURATION_MS : 0), { speed: next, isPaused: false });
  };
  const openExport = (): void =>
    setExportRange(selection ?? { beginUtcMs: getPosition() - MINUTE_MS, endUtcMs: getPosition() });
  const copyLink = (): void => {
    const link = new URL(
      formatRoute({ view: "camera", camera, atUtcMs: positionUtcMs.peek() ?? undefined }),
      backend.origin.peek(),
    );
    // The clipboard is missing on an insecure page, and may refuse.
    Promise.resolve()
      .then(() => navigator.clipboard.writeText(link.href))
      .then(() => showToast(isLive ? "Copied a link to the live camera." : "Copied a link to this moment."))
      .catch(() => prompt("Copy this link:", link.href));
  };
  useShortcuts({
    " ": togglePause,
    ArrowLeft: (event) => seekTo(getPosition() - (event.shiftKey ? MINUTE_MS : SKIP_MS)),
    ArrowRight: (event) => seekTo(getPosition() + (event.shiftKey ? MINUTE_MS : SKIP_MS)),
    ArrowUp: () => changeSpeed(SPEEDS[SPEEDS.indexOf(speed) + 1]),
    ArrowDown: () => changeSpeed(SPEEDS[SPEEDS.indexOf(speed) - 1]),
    "[": () => setSelection({ beginUtcMs: getPosition(), endUtcMs: Math.max(selection?.endUtcMs ?? 0, getPosition()) }),
    "]": () =>
      setSelection({ beginUtcMs: Math.min(selection?.beginUtcMs ?? Infinity, getPosition()), endUtcMs: getPosition() }),
    l: playLive,
    e: openExport,
    c: copyLink,
    Escape: () => (selection ? setSelection(null) : navigateToParent()),
  });

  const details = backend.camerasById.value.get(camera);
  return (
    <main class="split">
      <div class="player" onMouseDown={preventButtonFocus}>
        <ZoomArea>
          {isLive ? (
            <LivePicture camera={camera} isFullSize />
          ) : (
            <PlaybackPicture {...{ camera, positionUtcMs, seekCount, speed, isPaused }} onEnd={playLive} />
          )}
        </ZoomArea>
        <div class="toolbar">
          <div class="segments">
            <button onClick={() => seekTo(getPosition() - SKIP_MS)}>−10 s</button>
            <button class="play" onClick={togglePause}>
              {isPaused ? "Play" : "Pause"}
            </button>
            <button onClick={() => seekTo(getPosition() + SKIP_MS)} disabled={isLive}>
              +10 s
            </button>
          </div>
          <div class="segments" role="group" aria-label="Speed">
            {SPEEDS.map((value) => (
              <button key={value} aria-pressed={!isLive && value === speed} onClick={() => changeSpeed(value)}>
                {value}×
              </button>
            ))}
          </div>
          <button aria-pressed={isLive} onClick={playLive}>
            Live
          </button>
          <span class="grow" />
          <button onClick={copyLink}>Copy link</button>
          <button onClick={openExport}>{selection ? "Export selection…" : "Export…"}</button>
        </div>
        <Timeline {...{ camera, positionUtcMs, selection }} onSeek={seekTo} onSelect={setSelection} />
      </div>
      <aside class="panel">
        <h2>{backend.getCameraName(camera)}</h2>
        <a href={formatRoute({ view: "map", node: `camera:${camera}` })}>Show on the map</a>
        {details && <CameraDetails camera={details} />}
        {!details && backend.cameras.value && (
          <p class="error">
            The gateway accepts no camera {camera}. If it was revoked, its footage is still available.
          </p>
        )}
      </aside>
      {exportRange && <ExportDialog camera={camera} range={exportRange} onClose={() => setExportRange(null)} />}
    </main>
  );
}
