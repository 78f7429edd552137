// A detection's picture, in a loop with those of the minute before it.
import type { JSX } from "preact";
import { useBackend } from "../app/backend";
import { formatClock, SECOND_MS } from "../app/time_text";
import { isLowBandwidth } from "../app/wall";
import { isSameView } from "../steering/picture_view";
import { FrameLoop, useFrames } from "../views/frame_loop";
import { Notice } from "../views/picture";
import type { PlumeSighting } from "./incident";

/** Every console asks for the same multiples of this, so the gateway decodes each picture once. */
const FRAME_SPACING_MS = 10 * SECOND_MS;
const EARLIER_FRAME_COUNT = 6;

/** Newest first. */
function listFrameTimes(time: string): string[] {
  const lastMs = FRAME_SPACING_MS * Math.floor((Date.parse(time) - 2 * SECOND_MS) / FRAME_SPACING_MS);
  const length = isLowBandwidth.peek() ? 1 : EARLIER_FRAME_COUNT;
  return [time, ...Array.from({ length }, (_, index) => new Date(lastMs - index * FRAME_SPACING_MS).toISOString())];
}

interface Props {
  incident: string;
  sighting: PlumeSighting;
  isMagnified: boolean;
  /** Without a caption. */
  isSmall?: boolean;
}

export function Clip({ incident, sighting, isMagnified, isSmall }: Props): JSX.Element {
  const { camera, latest, bearing_deg } = sighting;
  const loaded = useFrames(`incidents/${incident}/picture.jpg?camera=${camera}`, listFrameTimes(latest.time));
  const frames = loaded?.filter(({ pose }) => isSameView(loaded.at(-1)?.pose, pose)) ?? null;
  const name = useBackend().getCameraName(camera);
  const renderCaption = (utcMs?: number): JSX.Element => (
    <div class="caption">
      <span class="name">{name}</span>
      {bearing_deg !== null && <span class="muted">bearing {bearing_deg.toFixed(1)}°</span>}
      <span class="state">{utcMs === undefined ? frames && "Loading" : "Recorded"}</span>
      {utcMs !== undefined && formatClock(utcMs)}
    </div>
  );
  return (
    <FrameLoop
      frames={frames}
      label={`The detection of ${name}`}
      box={latest.box}
      isMagnified={isMagnified}
      renderCaption={isSmall ? undefined : renderCaption}
    >
      {!frames && <Notice title="No recording" detail="Check the live picture." />}
    </FrameLoop>
  );
}
