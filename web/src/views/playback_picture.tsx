import type { Signal } from "@preact/signals";
import type { JSX, RefObject } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { type Backend, useBackend } from "../app/backend";
import { isPageVisible, startFrameLoop, useLatest } from "../app/hooks";
import { DAY_MS, formatDuration, formatTime, SECOND_MS } from "../app/time_text";
import { getNowMs } from "../stream/clock";
import { ArchivePlayer, type CurrentBlock, MIN_TIME_LAPSE_SPEED, type PlaybackStatus } from "../video/archive_player";
import { CAUSE_TEXTS } from "../video/picture_status";
import { CanvasSurface } from "../video/surface";
import { BearingOverlay } from "./bearings";
import { Notice, throttleStatus } from "./picture";
import { loadFootage } from "./timeline";

const LABEL_INTERVAL_MS = 100;
/** Most gaps are short, and a short timeline is cheap. */
const LOOKBACKS_MS = [60 * SECOND_MS, DAY_MS, 30 * DAY_MS];

interface Props {
  camera: number;
  /** The position to start from. The player advances it; a change of `seekCount` makes it restart there. */
  positionUtcMs: Signal<number | null>;
  /** Chooses among footage of the same date. The player keeps it at its position. */
  nearBlock: { current: CurrentBlock | null };
  seekCount: number;
  speed: number;
  isPaused: boolean;
  /** Receives the current player. */
  player: RefObject<ArchivePlayer>;
  /** Called when playback faster than real time runs out of footage. */
  onEnd: () => void;
}

async function findFootageEnd(backend: Backend, camera: number, endUtcMs: number): Promise<number | null> {
  for (const lookbackMs of LOOKBACKS_MS) {
    const { saved } = await loadFootage(backend, camera, { beginUtcMs: endUtcMs - lookbackMs, endUtcMs });
    const last = saved.at(-1);
    if (last) return last.endUtcMs;
  }
  return null;
}

function PlaybackNotice({ status }: { status: PlaybackStatus }): JSX.Element | null {
  const title = status.isIncomplete ? "Archive unavailable" : "No footage";
  switch (status.state) {
    case "gap":
      return <Notice title={title} detail={`Footage resumes at ${formatTime(status.resumeUtcMs)}`} />;
    case "ended":
      return (
        <Notice
          title={title}
          detail={status.isIncomplete ? "Too few archive nodes answer" : "Nothing later is saved yet"}
        />
      );
    case "decode_error":
      return <Notice title={CAUSE_TEXTS.decode_error.title} detail={CAUSE_TEXTS.decode_error.explanation} />;
    case "unsupported":
      return <Notice title={status.problem.title} detail={status.problem.advice} />;
    default:
      return null;
  }
}

export function PlaybackPicture(props: Props): JSX.Element {
  const { camera, positionUtcMs, seekCount, speed, isPaused } = props;
  const backend = useBackend();
  const screen = useRef<HTMLDivElement>(null);
  const latest = useLatest(props);
  const [status, setStatus] = useState<PlaybackStatus | null>(null);
  const [surface, setSurface] = useState<CanvasSurface | null>(null);
  const isVisible = isPageVisible.value;
  useLayoutEffect(() => {
    const next = screen.current && isVisible ? new CanvasSurface(screen.current) : null;
    setSurface(next);
    return () => next?.close();
  }, [isVisible]);
  // A paused time-lapse is an ordinary player at its keyframe, so frame steps and links work alike at every speed.
  const playerSpeed = isPaused && speed >= MIN_TIME_LAPSE_SPEED ? 1 : speed;
  useLayoutEffect(() => {
    setStatus(null);
    const startUtcMs = positionUtcMs.peek();
    if (!surface || !isVisible || startUtcMs === null) return;
    const player = new ArchivePlayer(backend.client, camera, startUtcMs, playerSpeed, surface, getNowMs, (utcMs) =>
      findFootageEnd(backend, camera, utcMs),
    );
    latest.current.player.current = player;
    const { nearBlock } = latest.current;
    if (nearBlock.current) void player.choosePass(nearBlock.current.id);
    let publishedUtcMs = startUtcMs;
    const publishStatus = throttleStatus<PlaybackStatus>(LABEL_INTERVAL_MS, setStatus);
    let labelSecond: number | null = null;
    const stopLoop = startFrameLoop(() => {
      // A seek sets the position before this effect is replaced.
      if (positionUtcMs.peek() !== publishedUtcMs) return;
      player.isPaused = latest.current.isPaused;
      const next = player.renderFrame();
      positionUtcMs.value = publishedUtcMs = next.positionUtcMs;
      nearBlock.current = player.getCurrentBlock() ?? nearBlock.current;
      publishStatus(next);
      // The time label is rendered before the repaint that shows its picture.
      const second = next.pictureUtcMs === null ? null : Math.floor(next.pictureUtcMs / SECOND_MS);
      if (second !== labelSecond) setStatus(next);
      labelSecond = second;
      if (next.state === "ended" && playerSpeed > 1 && !next.isIncomplete && !player.isPaused) latest.current.onEnd();
    });
    return () => {
      stopLoop();
      player.close();
    };
  }, [backend, camera, positionUtcMs, seekCount, playerSpeed, surface, isVisible, latest]);

  const pictureUtcMs = surface?.pictureTimeMs ?? null;
  const isFuture = backend.status.value !== null && (status?.positionUtcMs ?? 0) > backend.getCameraUtcMs(camera);
  const mode = isPaused ? "Paused" : speed >= MIN_TIME_LAPSE_SPEED ? `Time-lapse ${speed}×` : `Playback ${speed}×`;
  return (
    <div class="picture recorded" data-camera={camera} data-state={status?.state ?? "loading"}>
      <div class="screen" ref={screen} />
      <BearingOverlay camera={camera} screen={screen.current} recording={surface} />
      {isFuture && <Notice title="No footage" detail="This time is in the future" />}
      {status && !isFuture && <PlaybackNotice status={status} />}
      <span class="recorded-time">
        Recorded {pictureUtcMs !== null && formatTime(pictureUtcMs)}
        {status?.isDateEstimated && " (estimated time)"}
      </span>
      {status?.isIncomplete && !isFuture && (
        <span class="recent-gap">Too few archive nodes answer; footage may be left out</span>
      )}
      <div class="caption">
        <span class="name">{backend.getCameraName(camera)}</span>
        <span class="state">{!status || status.state === "loading" ? "Loading" : mode}</span>
        {pictureUtcMs !== null && (
          <span class="age">{formatDuration(backend.getCameraUtcMs(camera) - pictureUtcMs)} ago</span>
        )}
      </div>
    </div>
  );
}
