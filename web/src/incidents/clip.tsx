// A detection's picture, in a loop with those of the minute before it. Smoke is easiest to tell by how it moves.
import type { JSX } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import { useBackend } from "../app/backend";
import { useLatest } from "../app/hooks";
import { formatClock, SECOND_MS } from "../app/time_text";
import { isLowBandwidth } from "../app/wall";
import { Notice } from "../views/picture";
import type { Detection, PlumeSighting } from "./incident";

/** Every console asks for the same multiples of this, so the gateway decodes each picture once. */
const FRAME_SPACING_MS = 10 * SECOND_MS;
const EARLIER_FRAME_COUNT = 6;
const FRAME_INTERVAL_MS = 300;
const LAST_FRAME_INTERVAL_COUNT = 4;
/** The detection's picture may not have reached the archive yet. */
const RETRY_DELAY_MS = 700;
const MAX_ATTEMPT_COUNT = 8;
const MIN_MAGNIFIED_FRACTION = 0.2;
const BOX_COLOR = "#ffb02e";

interface Frame {
  utcMs: number;
  bitmap: ImageBitmap;
}

/** Newest first. */
function listFrameTimes(time: string): string[] {
  const lastMs = FRAME_SPACING_MS * Math.floor((Date.parse(time) - 2 * SECOND_MS) / FRAME_SPACING_MS);
  const length = isLowBandwidth.peek() ? 1 : EARLIER_FRAME_COUNT;
  return [time, ...Array.from({ length }, (_, index) => new Date(lastMs - index * FRAME_SPACING_MS).toISOString())];
}

/** Returns the loaded frames, oldest first, or null if none can be loaded. One request at a time spares live video. */
function useFrames(incident: string, camera: number, time: string): Frame[] | null {
  const backend = useBackend();
  const [frames, setFrames] = useState<Frame[] | null>([]);
  const framesByTime = useRef(new Map<string, Frame>()).current;
  useEffect(() => {
    const controller = new AbortController();
    const times = listFrameTimes(time);
    const loadFrames = async (): Promise<void> => {
      for (let attempt = 1; attempt <= MAX_ATTEMPT_COUNT; ++attempt) {
        // The earlier pictures are saved by now, so only the detection's own is worth many attempts.
        for (const at of times.slice(0, attempt <= 2 ? undefined : 1).filter((key) => !framesByTime.has(key))) {
          const frame = await backend
            .loadImage(`incidents/${incident}/picture.jpg?camera=${camera}&at=${at}`, controller.signal)
            .then(async (response) => ({
              utcMs: Date.parse(response.headers.get("Ridgeline-Capture-Time") ?? at),
              bitmap: await createImageBitmap(await response.blob()),
            }))
            .catch(() => undefined);
          if (controller.signal.aborted) return;
          if (!frame) continue;
          framesByTime.set(at, frame);
          for (const key of framesByTime.keys()) if (!times.includes(key)) framesByTime.delete(key);
          setFrames([...framesByTime.values()].sort((left, right) => left.utcMs - right.utcMs));
        }
        await new Promise((resolve) => setTimeout(resolve, attempt * RETRY_DELAY_MS));
      }
      if (framesByTime.size === 0 && !controller.signal.aborted) setFrames(null);
    };
    void loadFrames();
    return () => controller.abort();
  }, [backend, incident, camera, time, framesByTime]);
  return frames;
}

function drawFrame(canvas: HTMLCanvasElement, bitmap: ImageBitmap, box: Detection["box"], isMagnified: boolean): void {
  const [boxWidth, boxHeight] = [box.right - box.left, box.bottom - box.top];
  const fraction = isMagnified ? Math.min(Math.max(2 * boxWidth, 1.5 * boxHeight, MIN_MAGNIFIED_FRACTION), 1) : 1;
  const getOffset = (center: number): number => Math.min(Math.max(center - fraction / 2, 0), 1 - fraction);
  const width = (canvas.width = Math.ceil(Math.min(canvas.clientWidth * devicePixelRatio, 1280)) || 1);
  const height = (canvas.height = Math.ceil((width * bitmap.height) / bitmap.width));
  const context = canvas.getContext("2d");
  if (!context) return;
  const [scaledWidth, scaledHeight] = [width / fraction, height / fraction];
  context.translate(
    -getOffset(box.left + boxWidth / 2) * scaledWidth,
    -getOffset(box.top + boxHeight / 2) * scaledHeight,
  );
  context.drawImage(bitmap, 0, 0, scaledWidth, scaledHeight);
  // The outline keeps clear of the smoke's edge.
  const margin = 4;
  Object.assign(context, { strokeStyle: BOX_COLOR, lineWidth: 2 });
  context.strokeRect(
    box.left * scaledWidth - margin,
    box.top * scaledHeight - margin,
    boxWidth * scaledWidth + 2 * margin,
    boxHeight * scaledHeight + 2 * margin,
  );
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
  const frames = useFrames(incident, camera, latest.time);
  const [step, setStep] = useState(0);
  const frameCount = useLatest(frames?.length ?? 0);
  useEffect(() => {
    const advance = (current: number): number => (current + 1) % (frameCount.current + LAST_FRAME_INTERVAL_COUNT - 1);
    const timer = setInterval(() => setStep(advance), FRAME_INTERVAL_MS);
    return () => clearInterval(timer);
  }, [frameCount]);
  const frame = frames?.[step] ?? frames?.at(-1);
  const canvas = useRef<HTMLCanvasElement>(null);
  useEffect(() => {
    if (canvas.current && frame) drawFrame(canvas.current, frame.bitmap, latest.box, isMagnified);
  }, [frame, latest.box, isMagnified]);
  const name = useBackend().getCameraName(camera);
  return (
    <div class="picture recorded clip" data-clip-time={frame?.utcMs}>
      <div class="screen">
        <canvas ref={canvas} role="img" aria-label={`The detection of ${name}`} />
      </div>
      {!frames && <Notice title="No recording" detail="Check the live picture." />}
      {!isSmall && (
        <div class="caption">
          <span class="name">{name}</span>
          {bearing_deg !== null && <span class="muted">bearing {bearing_deg.toFixed(1)}°</span>}
          <span class="state">{frame ? "Recorded" : frames && "Loading"}</span>
          {frame && formatClock(frame.utcMs)}
        </div>
      )}
    </div>
  );
}
