// Recorded stills, shown in a loop. Smoke is easiest to tell by how it moves.
import type { ComponentChildren, JSX } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import type { CameraPose } from "../app/api";
import { useBackend } from "../app/backend";
import { useLatest } from "../app/hooks";
import type { Detection } from "../incidents/incident";
import { readPoseHeader } from "../steering/picture_view";

const FRAME_INTERVAL_MS = 300;
const LAST_FRAME_INTERVAL_COUNT = 4;
/** The newest picture may not have reached the archive yet. */
const RETRY_DELAY_MS = 700;
const MAX_ATTEMPT_COUNT = 8;
const MIN_MAGNIFIED_FRACTION = 0.2;
const BOX_COLOR = "#ffb02e";

interface Frame {
  utcMs: number;
  pose: CameraPose | null;
  bitmap: ImageBitmap;
}

/** Returns the loaded frames, oldest first, or null if none can be loaded. One request at a time spares live video. */
export function useFrames(path: string, newestFirstTimes: string[]): Frame[] | null {
  const backend = useBackend();
  const [frames, setFrames] = useState<Frame[] | null>([]);
  const framesByTime = useRef(new Map<string, Frame>()).current;
  const timesKey = newestFirstTimes.join();
  useEffect(() => {
    const controller = new AbortController();
    const times = timesKey.split(",");
    const loadFrames = async (): Promise<void> => {
      for (let attempt = 1; attempt <= MAX_ATTEMPT_COUNT; ++attempt) {
        // The earlier pictures are saved by now, so only the newest is worth many attempts.
        for (const at of times.slice(0, attempt <= 2 ? undefined : 1).filter((key) => !framesByTime.has(key))) {
          const frame = await backend
            .loadImage(`${path}&at=${at}`, controller.signal)
            .then(async (response) => ({
              utcMs: Date.parse(response.headers.get("Ridgeline-Capture-Time") ?? at),
              pose: readPoseHeader(response),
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
        if (attempt >= 2 && framesByTime.size === 0 && !controller.signal.aborted) setFrames(null);
      }
    };
    void loadFrames();
    return () => controller.abort();
  }, [backend, path, timesKey, framesByTime]);
  return frames;
}

export function drawFrame(
  canvas: HTMLCanvasElement,
  bitmap: ImageBitmap,
  marked: Detection["box"] | undefined,
  isMagnified: boolean,
): void {
  const box = marked ?? { left: 0, top: 0, right: 1, bottom: 1 };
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
  if (!marked) return;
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
  frames: Frame[] | null;
  label: string;
  box?: Detection["box"];
  isMagnified?: boolean;
  /** Gets the capture time of the frame on the screen. */
  renderCaption?: (utcMs?: number) => JSX.Element;
  children?: ComponentChildren;
}

export function FrameLoop({ frames, label, box, isMagnified = false, renderCaption, children }: Props): JSX.Element {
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
    if (canvas.current && frame) drawFrame(canvas.current, frame.bitmap, box, isMagnified);
  }, [frame, box, isMagnified]);
  return (
    <div class="picture recorded clip" data-clip-time={frame?.utcMs}>
      <div class="screen">
        <canvas ref={canvas} role="img" aria-label={label} />
      </div>
      {children}
      {renderCaption?.(frame?.utcMs)}
    </div>
  );
}
