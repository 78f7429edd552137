import type { JSX } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import type { CameraPose, Steering } from "../app/api";
import { useBackend } from "../app/backend";
import { useShortcuts } from "../app/hooks";
import { showError } from "../app/toast";
import { releaseCamera, sendCommand, startMove, steeredCamera, type Velocity } from "./commands";
import "./steering.css";

const SPEED = 0.5;
/** In the order of the grid. */
const MOVES: [label: string, symbol: string, velocity: Velocity, key?: string][] = [
  ["Zoom out", "−", { zoom: -1 }],
  ["Tilt up", "↑", { tilt: SPEED }, "ArrowUp"],
  ["Zoom in", "+", { zoom: 1 }],
  ["Pan left", "←", { pan: -SPEED }, "ArrowLeft"],
  ["Tilt down", "↓", { tilt: -SPEED }, "ArrowDown"],
  ["Pan right", "→", { pan: SPEED }, "ArrowRight"],
];

const formatPose = (pose: CameraPose): string =>
  `Bearing ${pose.bearing_deg.toFixed(1)}°, tilt ${(Math.round(10 * pose.tilt_deg) / 10 + 0).toFixed(1)}°, ` +
  `${pose.field_of_view_deg.toFixed(1)}° wide`;

/** Each button moves the camera while a pointer, Space or Enter holds it down. So do the arrow keys. */
function MovePad({ camera }: { camera: number }): JSX.Element {
  const backend = useBackend();
  const stopCurrentMove = useRef<() => void>();
  const endMove = useRef((): void => {
    stopCurrentMove.current?.();
    stopCurrentMove.current = undefined;
  }).current;
  const beginMove = (velocity: Velocity): void => {
    endMove();
    stopCurrentMove.current = startMove(backend, camera, velocity);
  };
  useShortcuts(
    Object.fromEntries(
      MOVES.flatMap(([, , velocity, key]) =>
        key ? [[key, ({ repeat }: KeyboardEvent) => repeat || beginMove(velocity)]] : [],
      ),
    ),
  );
  useEffect(() => {
    const types = ["blur", "keyup"];
    for (const type of types) addEventListener(type, endMove);
    return () => {
      for (const type of types) removeEventListener(type, endMove);
      endMove();
    };
  }, [endMove]);
  return (
    <div class="move-pad" onContextMenu={(event) => event.preventDefault()}>
      {MOVES.map(([label, symbol, velocity]) => (
        <button
          key={label}
          aria-label={label}
          title={label}
          onPointerDown={({ button }) => button === 0 && beginMove(velocity)}
          onPointerUp={endMove}
          onPointerLeave={endMove}
          onKeyDown={({ key, repeat }) => !repeat && (key === " " || key === "Enter" ? beginMove(velocity) : endMove())}
        >
          {symbol}
        </button>
      ))}
    </div>
  );
}

function PresetList({ camera }: { camera: number }): JSX.Element {
  const backend = useBackend();
  const [presets, setPresets] = useState<string[]>([]);
  const [changeCount, setChangeCount] = useState(0);
  useEffect(() => {
    backend
      .callApiWithFailover<{ presets: string[] }>(`cameras/${camera}/presets`)
      .then((reply) => setPresets(reply.presets), showError);
  }, [backend, camera, changeCount]);
  const changePreset = (action: "save_preset" | "remove_preset", preset: string): void =>
    void sendCommand(backend, camera, { action, preset }).then(() => setChangeCount((count) => count + 1));
  const savePreset = (): void => {
    const name = prompt("Save this view as:")?.trim();
    if (name && (!presets.includes(name) || confirm(`Replace "${name}"?`))) changePreset("save_preset", name);
  };
  return (
    <>
      <div class="presets">
        {presets.map((preset) => (
          <div key={preset}>
            <button onClick={() => void sendCommand(backend, camera, { action: "go_to_preset", preset })}>
              {preset}
            </button>
            <button
              class="quiet"
              aria-label={`Remove ${preset}`}
              onClick={() => confirm(`Remove "${preset}" for everyone?`) && changePreset("remove_preset", preset)}
            >
              ×
            </button>
          </div>
        ))}
      </div>
      <button onClick={savePreset}>Save preset…</button>
    </>
  );
}

interface Props {
  camera: number;
  steering: Steering;
  isLive: boolean;
  onStart: () => void;
}

/** Shows who steers the camera, and gives an operator its controls. */
export function SteeringPanel({ camera, steering, isLive, onStart }: Props): JSX.Element {
  const backend = useBackend();
  const { pose, holder, error } = steering;
  const isHeldByOther = holder !== null && holder !== backend.session.name;
  const canSteer = backend.session.role === "operator" && !isHeldByOther;
  const isOpen = steeredCamera.value === camera;
  const toggleSteering = (): void => {
    if (!isOpen) onStart();
    steeredCamera.value = isOpen ? null : camera;
  };
  useShortcuts({ t: canSteer ? toggleSteering : undefined });
  useEffect(() => {
    if (!isLive || !canSteer) steeredCamera.value = null;
  }, [isLive, canSteer]);
  useEffect(() => {
    if (!isOpen) return;
    return () => {
      steeredCamera.value = null;
      void releaseCamera(camera);
    };
  }, [camera, isOpen]);
  return (
    <section class="steering" aria-label="Steering">
      {canSteer && (
        <button aria-pressed={isOpen} onClick={({ detail }) => detail < 2 && toggleSteering()}>
          {isOpen ? "Stop steering" : "Steer"}
        </button>
      )}
      {isOpen && <MovePad camera={camera} />}
      <p class={pose ? "muted" : "error"}>{pose ? formatPose(pose) : `Direction unknown: ${error}`}</p>
      {isHeldByOther && <strong>{holder} is steering</strong>}
      {isOpen && <p class="muted">Click the picture to center a point.</p>}
      {isOpen && <PresetList camera={camera} />}
    </section>
  );
}
