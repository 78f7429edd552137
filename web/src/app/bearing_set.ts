// The bearings of one fire. Two bearings always cross, so no later check can detect one of an earlier fire.
import type { Bearing } from "../map/triangulation";
import { formatRoute, type InvalidRoute, type MapRoute, type Route } from "./route";
import { createUserSignal } from "./session";
import { MINUTE_MS } from "./time_text";
import { showToast } from "./toast";

/** Locate may stay on until the next fire. */
const MAX_BEARING_AGE_MS = 10 * MINUTE_MS;
const EXPIRY_INTERVAL_MS = 1000;

/** At most one per camera. */
export const bearings = createUserSignal<Bearing[]>([]);
/** While set, a click in a picture takes a bearing instead of opening the camera. */
export const isBearingMode = createUserSignal(false);
const lastSpotHash = createUserSignal("");
const addTimesMs = new WeakMap<Bearing, number>();

const isExpired = (bearing: Bearing): boolean => Date.now() - (addTimesMs.get(bearing) ?? 0) > MAX_BEARING_AGE_MS;
const removeExpiredBearings = (): void => removeBearings(bearings.peek().filter(isExpired));

/** It polls the wall clock, since a timer stops while the computer is suspended. */
export const watchBearingExpiry = (): void => void setInterval(removeExpiredBearings, EXPIRY_INTERVAL_MS);

function stampBearings(added: Bearing[]): Bearing[] {
  for (const bearing of added) addTimesMs.set(bearing, Date.now());
  return added;
}

function removeBearings(removed: Bearing[], onUndo?: () => void): void {
  if (removed.length === 0) return;
  bearings.value = bearings.peek().filter((bearing) => !removed.includes(bearing));
  showToast(`Removed ${removed.length} earlier ${removed.length === 1 ? "bearing" : "bearings"}.`, () => {
    const current = bearings.peek();
    const restored = removed.filter(({ camera }) => !current.some((other) => other.camera === camera));
    bearings.value = [...stampBearings(restored), ...current];
    onUndo?.();
  });
}

/** Replaces the bearing of `camera`, or removes it. */
export function setBearing(camera: number, bearing?: Bearing): void {
  const others = bearings.peek().filter((other) => other.camera !== camera);
  bearings.value = [...others, ...stampBearings(bearing ? [bearing] : [])];
  removeExpiredBearings();
}

/** Locate starts without bearings, unless `current` shows them on the map. */
export function toggleBearingMode(current: Route | InvalidRoute): void {
  isBearingMode.value = !isBearingMode.peek();
  if (!isBearingMode.peek()) return;
  if (current.view === "map" && current.bearings) bearings.value = stampBearings(current.bearings);
  else removeBearings(bearings.peek());
}

/** Another spot, or a link with other bearings, concerns another fire. `onUndo` follows the undoing of a spot's effect. */
export function handleMapRoute(next: MapRoute, onUndo: () => void): void {
  const hash = formatRoute(next);
  if (next.spot && hash !== lastSpotHash.peek()) {
    lastSpotHash.value = hash;
    removeBearings(bearings.peek(), onUndo);
  } else if (next.bearings && hash !== formatRoute({ view: "map", bearings: bearings.peek() })) {
    bearings.value = stampBearings(next.bearings);
    isBearingMode.value = false;
  }
}
