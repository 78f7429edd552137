// The address holds the view and the wall, so each window of a desk keeps its own across a reload.
import { batch, signal } from "@preact/signals";
import { bearings, handleMapRoute, isBearingMode } from "./bearing_set";
import { formatRoute, type InvalidRoute, parseRoute, type Route } from "./route";
import { createUserSignal, userName } from "./session";
import { loadWall, replaceWall, setWall, wall } from "./wall";

export const route = signal<Route | InvalidRoute>({ view: "wall" });
/** Tells a navigation from a view's own update of the address. */
export const navigationCount = signal(0);
/** The view that Escape returns to from a camera. */
const parentRoute = createUserSignal<Route>({ view: "wall" });
/** The address that `route` was read from, or that its view has written since. */
let knownHash: string | undefined;

/** Records the user with the entry, so that the next one does not inherit it from the browser's history. */
function writeAddress(hash?: string): void {
  history.replaceState(userName.peek(), "", hash);
  knownHash = location.hash;
}

/** Does nothing while the address holds a navigation whose hashchange event is pending. */
export function updateAddress(current: Route): void {
  const hash = formatRoute(current);
  if (location.hash === knownHash && route.peek().view === current.view && hash !== knownHash) writeAddress(hash);
}

function readAddress(isNewSession = false): void {
  if (userName.peek() === undefined) return;
  const isForeign = history.state !== null && history.state !== userName.peek();
  const isReload = isNewSession && history.state === userName.peek();
  writeAddress(isForeign ? "#/wall" : undefined);
  const next = parseRoute(location.hash);
  const previous = route.peek();
  const restorePosition = (): void => {
    if (previous.view === "map" && previous.bearings) navigateTo({ view: "map", bearings: bearings.peek() });
  };
  batch(() => {
    route.value = next;
    ++navigationCount.value;
    if (next.view === "map") handleMapRoute(next, restorePosition);
    if (next.view === "map" || next.view === "overview" || next.view === "incidents") parentRoute.value = next;
    if (next.view !== "wall") return;
    parentRoute.value = { view: "wall" };
    // A reload of one window must not announce a difference from another window's wall.
    if (next.cameras) (isReload ? setWall : replaceWall)(next.cameras);
    updateAddress({ view: "wall", cameras: wall.peek() ?? undefined });
  });
}

function readChangedAddress(): void {
  if (location.hash !== knownHash || history.state !== userName.peek()) readAddress();
}

export function startNavigation(): void {
  userName.subscribe(() => {
    loadWall();
    readAddress(true);
  });
  wall.subscribe((cameras) => cameras && updateAddress({ view: "wall", cameras }));
  bearings.subscribe((current) => {
    const shown = route.peek();
    // The pictures of a typed spot stay listed, for the next bearing.
    if (shown.view !== "map" || shown.spot || !isBearingMode.peek()) return;
    if (current.length > 0 || shown.bearings) navigateTo({ view: "map", bearings: current });
  });
  addEventListener("hashchange", readChangedAddress);
  // A busy browser dispatches input ahead of a pending hashchange event.
  addEventListener("keydown", readChangedAddress, { capture: true });
}

/** Takes effect at once, unlike a change of location.hash, so the next keystroke reaches the new view. */
export function navigateTo(next: Route): void {
  const hash = formatRoute(next);
  if (hash !== location.hash) history.pushState(null, "", hash);
  readAddress();
}

export function navigateToParent(): void {
  const parent = parentRoute.peek();
  // A bearing may have been taken in the camera's view.
  navigateTo(parent.view === "map" && parent.bearings ? { view: "map", bearings: bearings.peek() } : parent);
}
