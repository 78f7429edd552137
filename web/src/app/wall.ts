import { signal } from "@preact/signals";
import { MAX_WALL_SIZE, parseCameraIds } from "./route";
import { createUserSignal, userName } from "./session";
import { showToast } from "./toast";

/** Null until the user or the first camera list has filled the wall. */
export const wall = signal<number[] | null>(null);
/** The latest wall that was edited tile by tile and then replaced. It outlasts any number of replacements. */
export const replacedWall = createUserSignal<number[] | null>(null);
let isEdited = false;

/**
 * Shows the wall from substreams, which need a tenth of the connection and less CPU time. It is off by default, since
 * they lose thin smoke and cost the mesh extra airtime. Turn it on for a cellular link. See journal/console.md.
 */
export const isLowBandwidth = signal(false);

const getStorageKey = (name = "wall"): string => `ridgeline.${name}.${userName.peek() ?? ""}`;

export function setLowBandwidth(isOn: boolean): void {
  isLowBandwidth.value = isOn;
  localStorage.setItem(getStorageKey("low_bandwidth"), String(isOn));
}

export function loadWall(): void {
  const text = userName.peek() === undefined ? null : localStorage.getItem(getStorageKey());
  wall.value = text === null ? null : parseCameraIds(text);
  isLowBandwidth.value = localStorage.getItem(getStorageKey("low_bandwidth")) === "true";
  isEdited = true;
}

export function setWall(cameras: number[]): void {
  wall.value = cameras;
  isEdited = true;
  localStorage.setItem(getStorageKey(), cameras.join(","));
}

/** Every change that discards the current wall goes through here, and can be undone. So can the undo. */
export function replaceWall(cameras: number[], message = "The wall is replaced."): void {
  const previous = wall.peek() ?? [];
  if (wall.peek()?.join() === cameras.join()) return;
  if (isEdited && previous.length > 0) replacedWall.value = previous;
  setWall(cameras);
  isEdited = false;
  if (previous.length > 0) showToast(message, () => replaceWall(previous, "The previous wall is restored."));
}

export function toggleWallCamera(camera: number): void {
  const cameras = wall.value ?? [];
  if (cameras.includes(camera)) setWall(cameras.filter((id) => id !== camera));
  else if (cameras.length < MAX_WALL_SIZE) setWall([...cameras, camera]);
  else showToast(`The wall holds ${MAX_WALL_SIZE} cameras. Remove one first.`);
}
