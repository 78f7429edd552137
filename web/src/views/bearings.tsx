// Taking bearings by clicking in pictures.
import type { JSX, TargetedMouseEvent } from "preact";
import { useBackend } from "../app/backend";
import { bearings, navigateTo, route } from "../app/navigation";
import { formatRoute } from "../app/route";
import { createUserSignal } from "../app/session";
import { showToast } from "../app/toast";
import { formatGeoPoint } from "../map/coordinates";
import {
  type Bearing,
  computeFix,
  convertBearingToColumn,
  convertColumnToBearing,
  getPose,
} from "../map/triangulation";

/** While set, a click in a picture takes a bearing instead of opening the camera. */
export const isBearingMode = createUserSignal(false);

export function toggleBearingMode(): void {
  isBearingMode.value = !isBearingMode.value;
}

export const formatBearing = (bearing: Bearing): string =>
  `${bearing.bearingDeg.toFixed(1)}° ± ${(2 * bearing.sigmaDeg).toFixed(1)}°`;

/** Replaces the bearing of `camera`, or removes it. */
function setBearing(camera: number, bearing?: Bearing): void {
  bearings.value = [...bearings.value.filter((other) => other.camera !== camera), ...(bearing ? [bearing] : [])];
  if (route.value.view === "map") navigateTo({ view: "map", bearings: bearings.value });
}

/** Returns NaN before the first picture. */
export function getAspectRatio(screen: Element | null): number {
  const media = screen?.firstElementChild;
  if (media instanceof HTMLVideoElement) return media.videoWidth / media.videoHeight;
  return media instanceof HTMLCanvasElement ? media.width / media.height : NaN;
}

/** Marks the camera's bearing in its picture, and takes a new one on a click. */
export function BearingOverlay({ camera, aspectRatio }: { camera: number; aspectRatio: number }): JSX.Element | null {
  const backend = useBackend();
  const bearing = bearings.value.find((other) => other.camera === camera);
  if ((!bearing && !isBearingMode.value) || !aspectRatio) return null;
  const pose = getPose(backend.sites.value.get(`camera:${camera}`));
  const column = pose && bearing && convertBearingToColumn(pose, bearing.bearingDeg);
  const handleClick = (event: TargetedMouseEvent<HTMLElement>): void => {
    event.preventDefault();
    const { left, width } = event.currentTarget.getBoundingClientRect();
    if (pose) setBearing(camera, convertColumnToBearing(camera, pose, (event.clientX - left) / width));
    else showToast(`The site list gives no bearing or no field of view for ${backend.getCameraName(camera)}.`);
  };
  return (
    <div class="bearing-overlay" style={{ "--aspect-ratio": aspectRatio }}>
      <div data-active={isBearingMode.value} onClick={handleClick}>
        {column !== undefined && <span style={{ left: `${100 * column}%` }} />}
      </div>
    </div>
  );
}

export function BearingBar(): JSX.Element | null {
  const backend = useBackend();
  if (!isBearingMode.value) return null;
  const fix = computeFix(bearings.value, backend.sites.value);
  return (
    <div class="toolbar bearing-bar">
      {bearings.value.map(({ camera, bearingDeg }) => (
        <button key={camera} title="Remove this bearing" onClick={() => setBearing(camera)}>
          {backend.getCameraName(camera)} {bearingDeg.toFixed(1)}° ×
        </button>
      ))}
      {bearings.value.length < 2 && <span class="muted">Click the base of the smoke in two or more cameras.</span>}
      {bearings.value.length > 0 && (
        <a href={formatRoute({ view: "map", bearings: bearings.value })} onClick={toggleBearingMode}>
          Show {fix instanceof Error ? "" : formatGeoPoint(fix.position)} on the map
        </a>
      )}
    </div>
  );
}
