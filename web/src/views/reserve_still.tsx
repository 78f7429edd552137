// The newest picture of a camera in reserve mode. It comes from the archive, since the camera sends no still live.
import type { JSX } from "preact";
import { useEffect, useRef } from "preact/hooks";
import { useBackend } from "../app/backend";
import { formatDuration } from "../app/time_text";
import { drawFrame, useFrames } from "./frame_loop";

const STILL_WIDTH = 960;

/** `captureTime` is the camera's `last_picture`. The parent's renders keep the age current. */
export function ReserveStill(props: { camera: number; captureTime: string; title: string }): JSX.Element {
  const backend = useBackend();
  const frame = useFrames(`cameras/${props.camera}/snapshot.jpg?width=${STILL_WIDTH}`, [props.captureTime])?.at(-1);
  const canvas = useRef<HTMLCanvasElement>(null);
  useEffect(() => {
    if (canvas.current && frame) drawFrame(canvas.current, frame.bitmap, undefined, false);
  }, [frame]);
  const ageMs = Math.max(0, backend.getUtcMs() - (frame?.utcMs ?? Date.parse(props.captureTime)));
  return (
    <div class="reserve-still">
      <div class="screen">{frame && <canvas ref={canvas} role="img" aria-label="Still" />}</div>
      <span class="recent-gap">
        {props.title}: still from {formatDuration(1000 * Math.ceil(ageMs / 1000))} ago
      </span>
    </div>
  );
}
