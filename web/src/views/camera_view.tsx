import { useSignal } from "@preact/signals";
import type { JSX } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import { useBackend } from "../app/backend";
import type { Span } from "../app/footage";
import { useLatest, useShortcuts } from "../app/hooks";
import { navigateToParent, updateAddress } from "../app/navigation";
import { formatRoute, type Route } from "../app/route";
import { MINUTE_MS, SECOND_MS } from "../app/time_text";
import { copyLink } from "../app/toast";
import { ShareDialog } from "../incidents/share_links";
import { steeredCamera } from "../steering/commands";
import { PatrolPanel } from "../steering/patrol_panel";
import { SteeringPanel } from "../steering/steering_panel";
import type { ArchivePlayer } from "../video/archive_player";
import { LATEST_BLOCK } from "../video/clock_step";
import { CameraDetails } from "./camera_details";
import { ExportDialog } from "./export_dialog";
import { HoldDialog, HoldList, useHolds } from "./holds";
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

/** Safari allows 100 changes of the address in 30 s. */
const ADDRESS_INTERVAL_MS = 400;

/** A link to a moment opens paused. */
export function CameraView(props: { camera: number; atUtcMs?: number; block?: bigint }): JSX.Element {
  const { camera, atUtcMs, block } = props;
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
  const [dialog, setDialog] = useState<{ kind: "export" | "hold"; range: Span } | null>(null);
  const [isSharing, setSharing] = useState(false);
  const player = useRef<ArchivePlayer>(null);
  const nearBlock = useRef(block === undefined ? null : { id: block, followsClockStep: true });
  const { holds, holdsError, reloadHolds } = useHolds(camera);

  const getPosition = (): number => positionUtcMs.peek() ?? backend.getCameraUtcMs(camera) - ARCHIVE_DELAY_MS;
  const playLive = (): void => {
    positionUtcMs.value = null;
    setPlayback({ isLive: true, isPaused: false, speed: 1, seekCount });
  };
  const seekTo = (utcMs: number, changes: { isPaused?: boolean; speed?: number } = {}): void => {
    if (utcMs > backend.getCameraUtcMs(camera) - ARCHIVE_DELAY_MS) {
      playLive();
      return;
    }
    if (isLive) nearBlock.current = { id: LATEST_BLOCK, followsClockStep: false };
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
  const stepFrame = (direction: 1 | -1): void => {
    if (!isPaused) togglePause();
    else if (direction > 0) player.current?.stepForward();
    else player.current?.stepBackward();
  };
  const openDialog = (kind: "export" | "hold"): void =>
    setDialog({ kind, range: selection ?? { beginUtcMs: getPosition() - MINUTE_MS, endUtcMs: getPosition() } });
  const getRoute = useLatest((): Route => ({
    view: "camera",
    camera,
    atUtcMs: positionUtcMs.peek() ?? undefined,
    block: nearBlock.current?.followsClockStep ? nearBlock.current.id : undefined,
  }));
  const copyAddress = (): void =>
    copyLink(backend.origin.peek(), formatRoute(getRoute.current()), isLive ? "the live camera" : "this moment");
  useEffect(() => {
    const timer = setInterval(() => updateAddress(getRoute.current()), ADDRESS_INTERVAL_MS);
    return () => clearInterval(timer);
  }, [getRoute]);
  const canHold = backend.session.role === "operator";
  const arrowShortcuts = {
    ArrowLeft: (event: KeyboardEvent) => seekTo(getPosition() - (event.shiftKey ? MINUTE_MS : SKIP_MS)),
    ArrowRight: (event: KeyboardEvent) => seekTo(getPosition() + (event.shiftKey ? MINUTE_MS : SKIP_MS)),
    ArrowUp: () => changeSpeed(SPEEDS[SPEEDS.indexOf(speed) + 1]),
    ArrowDown: () => changeSpeed(SPEEDS[SPEEDS.indexOf(speed) - 1]),
  };
  useShortcuts({
    " ": togglePause,
    ...(steeredCamera.value === camera ? {} : arrowShortcuts),
    "[": () => setSelection({ beginUtcMs: getPosition(), endUtcMs: Math.max(selection?.endUtcMs ?? 0, getPosition()) }),
    "]": () =>
      setSelection({ beginUtcMs: Math.min(selection?.beginUtcMs ?? Infinity, getPosition()), endUtcMs: getPosition() }),
    l: playLive,
    ",": () => stepFrame(-1),
    ".": () => stepFrame(1),
    e: () => openDialog("export"),
    h: canHold ? () => openDialog("hold") : undefined,
    c: copyAddress,
    Escape: () => (selection ? setSelection(null) : navigateToParent()),
  });

  const details = backend.camerasById.value.get(camera);
  return (
    <main class="split camera-view">
      <div class="player">
        <ZoomArea>
          {isLive ? (
            <LivePicture camera={camera} isFullSize />
          ) : (
            <PlaybackPicture
              {...{ camera, positionUtcMs, nearBlock, seekCount, speed, isPaused, player }}
              onEnd={playLive}
            />
          )}
        </ZoomArea>
        <div class="toolbar">
          <div class="segments">
            <button onClick={() => seekTo(getPosition() - SKIP_MS)}>−10 s</button>
            <button aria-label="Previous frame" title="Previous frame (,)" onClick={() => stepFrame(-1)}>
              |‹
            </button>
            <button class="play" onClick={togglePause}>
              {isPaused ? "Play" : "Pause"}
            </button>
            <button aria-label="Next frame" title="Next frame (.)" onClick={() => stepFrame(1)} disabled={isLive}>
              ›|
            </button>
            <button onClick={() => seekTo(getPosition() + SKIP_MS)} disabled={isLive}>
              +10 s
            </button>
          </div>
          <button aria-pressed={isLive} onClick={playLive}>
            Live
          </button>
          <div class="segments" role="group" aria-label="Speed">
            {SPEEDS.map((value) => (
              <button key={value} aria-pressed={!isLive && value === speed} onClick={() => changeSpeed(value)}>
                {value}×
              </button>
            ))}
          </div>
          <span class="grow hint" />
          <div class="actions">
            <button onClick={copyAddress}>Copy link</button>
            {canHold && <button onClick={() => openDialog("hold")}>Hold…</button>}
            <button onClick={() => openDialog("export")}>Export…</button>
          </div>
        </div>
        <Timeline {...{ camera, positionUtcMs, selection, holds }} onSeek={seekTo} onSelect={setSelection} />
      </div>
      <aside class="panel">
        <h2>{backend.getCameraName(camera)}</h2>
        <a href={formatRoute({ view: "map", node: `camera:${camera}` })}>Show on the map</a>
        {details?.steering && <SteeringPanel {...{ camera, isLive }} steering={details.steering} onStart={playLive} />}
        {details?.steering && <PatrolPanel camera={camera} steering={details.steering} />}
        {details && <CameraDetails camera={details} />}
        {!details && backend.cameras.value && (
          <p class="error">
            The gateway accepts no camera {camera}. If it was revoked, its footage is still available.
          </p>
        )}
        {canHold && <button onClick={() => setSharing(true)}>Share without a login…</button>}
        <HoldList camera={camera} holds={holds} error={holdsError} onChange={reloadHolds} />
      </aside>
      {isSharing && (
        <ShareDialog title={backend.getCameraName(camera)} target={{ camera }} onClose={() => setSharing(false)} />
      )}
      {dialog?.kind === "export" && (
        <ExportDialog camera={camera} range={dialog.range} onClose={() => setDialog(null)} />
      )}
      {dialog?.kind === "hold" && (
        <HoldDialog camera={camera} range={dialog.range} onChange={reloadHolds} onClose={() => setDialog(null)} />
      )}
    </main>
  );
}
