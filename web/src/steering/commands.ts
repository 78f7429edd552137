import { ApiError, type CameraPose, type Steering } from "../app/api";
import type { Backend } from "../app/backend";
import { createUserSignal, logoutCleanups } from "../app/session";
import { showError } from "../app/toast";

/** A move lasts 1 s, so it survives two lost renewals. */
const MOVE_RENEWAL_INTERVAL_MS = 250;
/** How long a tap moves the camera. */
const MIN_MOVE_DURATION_MS = 120;
/** For a command that has expired while a slow camera looked up its preset. */
const REPETITION_TIMEOUT_MS = 4000;

export type Velocity = Partial<Record<"pan" | "tilt" | "zoom", number>>;
type Command =
  | ({ action: "move" } & Velocity)
  | { action: "stop" | "release" }
  | ({ action: "aim"; right?: number; up?: number } & Partial<Omit<CameraPose, "moving">>)
  | { action: "go_to_preset" | "save_preset" | "remove_preset"; preset: string };

/** The camera whose controls are open. A click in its live picture centers that point. */
export const steeredCamera = createUserSignal<number | null>(null);

/** With these, the camera discards a command that a later one has overtaken. */
const client = crypto.getRandomValues(new Uint32Array(4)).join();
let sequence = 0;

/** The sequence of each camera's latest command. */
const latestSequences = new Map<number, number>();

/** The cameras that this page has commanded and not released. A reply may still be on its way. */
const leases = new Map<number, Backend>();

async function postCommand(backend: Backend, camera: number, command: Command): Promise<void> {
  const isRelease = command.action === "release";
  const body = { ...command, client, sequence: ++sequence };
  latestSequences.set(camera, sequence);
  if (isRelease) leases.delete(camera);
  else leases.set(camera, backend);
  // A release is harmless however late it is.
  const path = `cameras/${camera}/steering${isRelease ? "" : backend.makeSendTimeQuery()}`;
  const steering = await backend.callApi<Steering>(path, { method: "POST", body, keepalive: isRelease });
  if (latestSequences.get(camera) !== body.sequence) return;
  backend.cameras.value =
    backend.cameras.value?.map((other) => (other.id === camera ? { ...other, steering } : other)) ?? null;
}

/** Ends any lease that this page has taken. If that fails, the lease expires. */
export async function releaseCamera(camera: number): Promise<void> {
  const backend = leases.get(camera);
  if (backend) await postCommand(backend, camera, { action: "release" }).catch(() => undefined);
}

const releaseCameras = (): Promise<unknown> => Promise.all([...leases.keys()].map(releaseCamera));
logoutCleanups.add(releaseCameras);
addEventListener("pagehide", () => void releaseCameras());

/** Shows any error, and returns whether the command was applied or replaced by a later one. */
export async function sendCommand(backend: Backend, camera: number, command: Command): Promise<boolean> {
  const deadlineMs = performance.now() + REPETITION_TIMEOUT_MS;
  const firstSequence = sequence + 1;
  try {
    await postCommand(backend, camera, command).catch((error: unknown) => {
      const isCurrent = latestSequences.get(camera) === firstSequence && performance.now() < deadlineMs;
      if (error instanceof ApiError && error.isRetryRequested && isCurrent)
        return postCommand(backend, camera, command);
      throw error;
    });
    return true;
  } catch (error) {
    if (error instanceof ApiError && error.code === "superseded") return true;
    showError(error);
    return false;
  }
}

/** `pose` is the clicked picture's, so the result does not depend on how far the camera has moved since. */
export function centerPoint(backend: Backend, camera: number, pose: CameraPose, right: number, up: number): void {
  const { bearing_deg, tilt_deg, field_of_view_deg } = pose;
  void sendCommand(backend, camera, { action: "aim", bearing_deg, tilt_deg, field_of_view_deg, right, up });
}

/** Moves until the returned function is called. */
export function startMove(backend: Backend, camera: number, velocity: Velocity): () => void {
  let moveSequence = 0;
  const sendMove = (): Promise<boolean> => {
    moveSequence = sequence + 1;
    return sendCommand(backend, camera, { action: "move", ...velocity });
  };
  const startTimeMs = performance.now();
  const timer = setInterval(() => void sendMove(), MOVE_RENEWAL_INTERVAL_MS);
  void sendMove();
  return () => {
    clearInterval(timer);
    // A command that was given meanwhile must not be stopped.
    const sendStop = (): void =>
      void (latestSequences.get(camera) === moveSequence && sendCommand(backend, camera, { action: "stop" }));
    setTimeout(sendStop, startTimeMs + MIN_MOVE_DURATION_MS - performance.now());
  };
}
