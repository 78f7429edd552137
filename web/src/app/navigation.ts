// The address holds the view and the wall, so each window of a desk keeps its own across a reload.
import { batch, signal } from "@preact/signals";
import type { Bearing } from "../map/triangulation";
import { formatRoute, type InvalidRoute, parseRoute, type Route } from "./route";
import { createUserSignal, userName } from "./session";
import { loadWall, replaceWall, setWall, wall } from "./wall";

export const route = signal<Route | InvalidRoute>({ view: "wall" });
/** Tells a navigation from a view's own update of the address. */
export const navigationCount = signal(0);
/** At most one per camera. They follow the user between views, and a link to the map replaces them. */
export const bearings = createUserSignal<Bearing[]>([]);
/** The view that Escape returns to from a camera. */
const parentRoute = createUserSignal<Route>({ view: "wall" });

/** Records the user with the entry, so that the next one does not inherit it from the browser's history. */
export function updateAddress(current: Route): void {
  const hash = formatRoute(current);
  const isSameView = route.peek().view === current.view && parseRoute(location.hash).view === current.view;
  if (isSameView && (hash !== location.hash || !history.state)) history.replaceState(userName.peek(), "", hash);
}

function readAddress(isNewSession = false): void {
  if (userName.peek() === undefined) return;
  const isForeign = history.state !== null && history.state !== userName.peek();
  if (isForeign) history.replaceState(null, "", "#/wall");
  const next = parseRoute(location.hash);
  batch(() => {
    route.value = next;
    ++navigationCount.value;
    if (next.view === "map" && next.bearings) bearings.value = next.bearings;
    if (next.view === "map" || next.view === "overview") parentRoute.value = next;
    if (next.view !== "wall") return;
    parentRoute.value = { view: "wall" };
    // A reload of one window must not announce a difference from another window's wall.
    if (next.cameras) (isNewSession && history.state ? setWall : replaceWall)(next.cameras);
    updateAddress({ view: "wall", cameras: wall.peek() ?? undefined });
  });
}

export function startNavigation(): void {
  userName.subscribe(() => {
    loadWall();
    readAddress(true);
  });
  wall.subscribe((cameras) => cameras && updateAddress({ view: "wall", cameras }));
  addEventListener("hashchange", () => readAddress());
}

/** Takes effect at once, unlike a change of location.hash, so the next keystroke reaches the new view. */
export function navigateTo(next: Route): void {
  const hash = formatRoute(next);
  if (hash !== location.hash) history.pushState(null, "", hash);
  readAddress();
}

export function navigateToParent(): void {
  navigateTo(parentRoute.peek());
}
