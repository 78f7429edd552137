import type { JSX, RefObject } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { useBackend } from "../app/backend";
import { isPageVisible, startFrameLoop, useElementSize, useLatest } from "../app/hooks";
import { formatDuration } from "../app/time_text";
import { getNowMs } from "../stream/clock";
import { isReserveCause } from "../stream/messages";
import { LivePlayer } from "../video/live_player";
import { CAUSE_TEXTS, type PictureStatus, STARTING_STATUS } from "../video/picture_status";
import { CanvasSurface, createLiveSurface } from "../video/surface";
import { type Thumbnail, THUMBNAIL_LABEL_INTERVAL_MS } from "../video/thumbnail_poller";
import { BearingOverlay } from "./bearings";
import { ReserveStill } from "./reserve_still";

const LIVE_LABEL_INTERVAL_MS = 500;
const UNVERIFIED_AGE_TEXT =
  "The camera gives no clock reading, so its video may be late. Turn on its RTCP sender reports.";

const roundAgeUp = (ageMs: number): number =>
  ageMs <= 9900 ? 100 * Math.ceil(ageMs / 100) : 1000 * Math.ceil(ageMs / 1000);

/**
 * Returns a function that passes on a change of state, cause or first picture at once, and else one per interval. With
 * `isAgeBinding`, it also passes on an age that exceeds the displayed one.
 */
export function throttleStatus<T extends { state: string; cause?: string; ageMs?: number | null }>(
  intervalMs: number,
  setStatus: (status: T) => void,
  isAgeBinding = false,
): (status: T) => void {
  let lastKey = "";
  let shownAgeMs = 0;
  return (status) => {
    // All tiles share the interval boundaries, so their labels change in one repaint.
    const key = [status.state, status.cause, status.ageMs === null, Math.floor(getNowMs() / intervalMs)].join();
    const ageMs = status.ageMs ?? 0;
    const isUnderstated = isAgeBinding && ageMs > shownAgeMs;
    if (key === lastKey && !isUnderstated) return;
    lastKey = key;
    shownAgeMs = roundAgeUp(ageMs);
    setStatus(status);
  };
}

/** Returns a stable function that gives the element's width in device pixels without forcing a layout. */
function useDeviceWidth(element: RefObject<Element>): () => number {
  const size = useLatest(useElementSize(element));
  return useRef(() => size.current.width * devicePixelRatio).current;
}

export function Notice({ title, detail }: { title: string; detail?: string }): JSX.Element {
  return (
    <div class="notice">
      <strong>{title}</strong>
      {detail && <span>{detail}</span>}
    </div>
  );
}

function StatusNotice({ status }: { status: PictureStatus }): JSX.Element | null {
  const lastPicture =
    status.ageMs === null ? "No picture yet" : `Last picture ${formatDuration(roundAgeUp(status.ageMs))} ago`;
  switch (status.state) {
    case "gap":
    case "stalled":
      return <Notice title={CAUSE_TEXTS[status.cause].title} detail={lastPicture} />;
    case "waiting_for_keyframe":
      return <Notice title="Waiting for a keyframe" detail={lastPicture} />;
    case "unsupported":
      return <Notice title={status.problem.title} detail={status.problem.advice} />;
    default:
      return null;
  }
}

const STATE_LABELS: Record<PictureStatus["state"], string> = {
  live: "Live",
  reduced: "Live",
  still: "Still",
  starting: "Starting",
  waiting_for_keyframe: "Not live",
  gap: "Gap",
  stalled: "No video",
  unsupported: "No picture",
};

function Picture(props: { camera: number; status: PictureStatus; screen: RefObject<HTMLDivElement> }): JSX.Element {
  const { camera, status } = props;
  const backend = useBackend();
  const recentGap = status.state === "live" && status.recentGap;
  const name = backend.getCameraName(camera);
  const holder = backend.camerasById.value.get(camera)?.steering?.holder;
  const isAgeUnverified = status.ageMs !== null && backend.camerasById.value.get(camera)?.age_unverified;
  const isUnlisted = backend.cameras.value !== null && !backend.camerasById.value.has(camera);
  const reserveTitle = status.state === "stalled" && isReserveCause(status.cause) && CAUSE_TEXTS[status.cause].title;
  const stillTime = reserveTitle && backend.camerasById.value.get(camera)?.last_picture;
  return (
    <div class="picture" data-reserve={reserveTitle ? "" : undefined} data-camera={camera} data-state={status.state}>
      <div class="screen" ref={props.screen} />
      {isUnlisted && status.state === "stalled" ? (
        <Notice
          title="Not in service"
          detail="The gateway has no key for this camera. Saved footage stays available."
        />
      ) : stillTime ? (
        <ReserveStill key={camera} camera={camera} captureTime={stillTime} title={reserveTitle} />
      ) : (
        <StatusNotice status={status} />
      )}
      {/* The screen's pose is not that of a still. */}
      {!stillTime && <BearingOverlay camera={camera} screen={props.screen.current} />}
      {recentGap && (
        <span class="recent-gap">
          {formatDuration(recentGap.durationMs)} gap: {CAUSE_TEXTS[recentGap.cause].title.toLowerCase()}
        </span>
      )}
      {status.state === "reduced" && (
        <span class="recent-gap">Reduced quality: {CAUSE_TEXTS[status.cause].title.toLowerCase()}</span>
      )}
      <div class="caption">
        <span class="name" title={name}>
          {name}
        </span>
        {backend.camerasById.value.get(camera)?.pinned && <span class="tag">Pinned</span>}
        {holder && <span class="tag">{holder} is steering</span>}
        <span class="state">{reserveTitle ? "Reserve" : STATE_LABELS[status.state]}</span>
        {isAgeUnverified && (
          <span class="unverified" title={UNVERIFIED_AGE_TEXT}>
            age unverified
          </span>
        )}
        {status.ageMs !== null && !stillTime && (
          <span class="age" title="Time since this picture was captured">
            {formatDuration(roundAgeUp(status.ageMs))}
          </span>
        )}
      </div>
    </div>
  );
}

/** A hidden page holds no subscription, decoder or picture, so nothing old is there when it returns. */
export function LivePicture(props: { camera: number; isFullSize?: boolean; prefersSubstream?: boolean }): JSX.Element {
  const { camera, isFullSize = false } = props;
  const prefersSubstream = useLatest(props.prefersSubstream ?? false);
  const { client, camerasById } = useBackend();
  const screen = useRef<HTMLDivElement>(null);
  const getDeviceWidth = useDeviceWidth(screen);
  const [status, setStatus] = useState(STARTING_STATUS);
  const isVisible = isPageVisible.value;
  useLayoutEffect(() => {
    setStatus(STARTING_STATUS);
    if (!screen.current || !isVisible) return;
    const surface = createLiveSurface(screen.current, isFullSize ? undefined : getDeviceWidth);
    const player = new LivePlayer(client, camera, surface, getNowMs);
    const publishStatus = throttleStatus<PictureStatus>(LIVE_LABEL_INTERVAL_MS, setStatus, true);
    const stopLoop = startFrameLoop(() => {
      player.hasSubstream = camerasById.peek().get(camera)?.has_substream ?? false;
      player.prefersSubstream = prefersSubstream.current;
      publishStatus(player.renderFrame());
    });
    return () => {
      stopLoop();
      player.close();
    };
  }, [client, camerasById, camera, isVisible, isFullSize, prefersSubstream, getDeviceWidth]);
  return <Picture camera={camera} status={status} screen={screen} />;
}

function useIsOnScreen(element: RefObject<Element>): boolean {
  const [isOnScreen, setOnScreen] = useState(false);
  useLayoutEffect(() => {
    const observer = new IntersectionObserver((entries) => setOnScreen(entries.at(-1)?.isIntersecting ?? false));
    if (element.current) observer.observe(element.current);
    return () => observer.disconnect();
  }, [element]);
  return isOnScreen;
}

/** A keyframe that is refreshed every few seconds while it is on the screen. */
export function ThumbnailPicture({ camera }: { camera: number }): JSX.Element {
  const { thumbnails, camerasById } = useBackend();
  const stream = camerasById.value.get(camera)?.reduced_quality_cause ? "substream" : "main";
  const screen = useRef<HTMLDivElement>(null);
  const getDeviceWidth = useDeviceWidth(screen);
  const [status, setStatus] = useState(STARTING_STATUS);
  const isVisible = useIsOnScreen(screen) && isPageVisible.value;
  const thumbnail = useRef<Thumbnail | null>(null);
  useLayoutEffect(() => {
    setStatus(STARTING_STATUS);
    if (!screen.current || !isVisible) return;
    const publishStatus = throttleStatus<PictureStatus>(THUMBNAIL_LABEL_INTERVAL_MS, setStatus);
    const added = thumbnails.addThumbnail(camera, new CanvasSurface(screen.current, getDeviceWidth), publishStatus);
    thumbnail.current = added;
    return () => {
      thumbnail.current = null;
      thumbnails.removeThumbnail(added);
    };
  }, [thumbnails, camera, isVisible, getDeviceWidth]);
  useLayoutEffect(() => {
    if (thumbnail.current) thumbnails.setStream(thumbnail.current, stream);
  });
  return <Picture camera={camera} status={status} screen={screen} />;
}
