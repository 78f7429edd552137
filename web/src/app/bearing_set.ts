// The bearings of one fire. Two bearings always cross, so no later check can detect one of an earlier fire.
import type { Bearing } from "../map/triangulation";
import { formatRoute, type InvalidRoute, type MapRoute, type Route } from "./route";
import { createUserSignal } from "./session";
import { MINUTE_MS } from "./time_text";
import { showToast } from "./toast";

/** A new bearing removes older ones, since Locate may have stayed on after the previous fire. */
const MAX_BEARING_AGE_MS = 10 * MINUTE_MS;

/** At most one per camera. */
export const bearings = createUserSignal<Bearing[]>([]);
/** While set, a click in a picture takes a bearing instead of opening the camera. */
export const isBearingMode = createUserSignal(false);
const lastSpotHash = createUserSignal("");
const addTimesMs = new WeakMap<Bearing, number>();

const isExpired = (bearing: Bearing): boolean => Date.now() - (addTimesMs.get(bearing) ?? 0) > MAX_BEARING_AGE_MS;
export const hasRecentBearing = (): boolean => !bearings.peek().every(isExpired);

function stampBearings(added: Bearing[]): Bearing[] {
  for (const bearing of added) addTimesMs.set(bearing, Date.now());
  return added;
}

function removeBearings(removed: Bearing[]): void {
  if (removed.length === 0) return;
  bearings.value = bearings.peek().filter((bearing) => !removed.includes(bearing));
  showToast(`Removed ${removed.length} earlier ${removed.length === 1 ? "bearing" : "bearings"}.`, () => {
    const current = bearings.peek();
    const restored = removed.filter(({ camera }) => !current.some((other) => other.camera === camera));
    bearings.value = [...stampBearings(restored), ...current];
  });
}

/** Replaces the bearing of `camera`, or removes it. */
export function setBearing(camera: number, bearing?: Bearing): void {
  const others = bearings.peek().filter((other) => other.camera !== camera);
  bearings.value = [...others, ...stampBearings(bearing ? [bearing] : [])];
  if (bearing) removeBearings(others.filter(isExpired));
}

/** Locate starts without bearings, unless `current` shows them on the map. */
export function toggleBearingMode(current: Route | InvalidRoute): void {
  isBearingMode.value = !isBearingMode.peek();
  if (!isBearingMode.peek()) return;
  if (current.view === "map" && current.bearings) stampBearings(bearings.peek());
  else removeBearings(bearings.peek());
}

/** Another spot, or a link with other bearings, concerns another fire. */
export function handleMapRoute(next: MapRoute): void {
  const hash = formatRoute(next);
  if (next.spot && hash !== lastSpotHash.peek()) {
    lastSpotHash.value = hash;
    removeBearings(bearings.peek());
  } else if (next.bearings && hash !== formatRoute({ view: "map", bearings: bearings.peek() })) {
    bearings.value = next.bearings;
    isBearingMode.value = false;
  }
}
