// The address holds the view and the wall, so each window of a desk keeps its own across a reload.
import { signal } from "@preact/signals";
import { formatRoute, MAX_WALL_SIZE, parseCameraIds, parseRoute, type Route } from "./route";
import { showToast } from "./toast";

const WALL_KEY = "ridgeline.wall";
const storedWall = localStorage.getItem(WALL_KEY);

export const route = signal<Route>({ view: "wall" });
/** Null until the user or the first camera list has filled the wall. */
export const wall = signal(storedWall === null ? null : parseCameraIds(storedWall));
/** The view that Escape returns to from a camera. */
let parentRoute: Route = { view: "wall" };

export function readAddress(): void {
  const next = parseRoute(location.hash);
  route.value = next;
  if (next.view !== "camera") parentRoute = next.view === "wall" ? { view: "wall" } : next;
  const cameras = next.view === "wall" ? (next.cameras ?? wall.value) : null;
  if (cameras) setWall(cameras);
}

export function navigateTo(next: Route): void {
  location.hash = formatRoute(next);
}

export function navigateToParent(): void {
  navigateTo(parentRoute);
}

export function setWall(cameras: number[]): void {
  wall.value = cameras;
  localStorage.setItem(WALL_KEY, cameras.join(","));
  if (route.value.view === "wall") history.replaceState(null, "", formatRoute({ view: "wall", cameras }));
}

export function toggleWallCamera(camera: number): void {
  const cameras = wall.value ?? [];
  if (cameras.includes(camera)) setWall(cameras.filter((id) => id !== camera));
  else if (cameras.length < MAX_WALL_SIZE) setWall([...cameras, camera]);
  else showToast(`The wall holds ${MAX_WALL_SIZE} cameras. Remove one first.`);
}
