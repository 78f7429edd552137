// Taking bearings by clicking in pictures.
import type { JSX, TargetedMouseEvent } from "preact";
import { type CameraPose, describeError } from "../app/api";
import { type Backend, useBackend } from "../app/backend";
import { bearings, isBearingMode, setBearing } from "../app/bearing_set";
import { formatRoute } from "../app/route";
import { showToast } from "../app/toast";
import { formatGeoPoint } from "../map/coordinates";
import { getPosition } from "../map/geometry";
import { isAnswered, useGroundLocation } from "../map/terrain_queries";
import {
  type Bearing,
  computeFix,
  computeLevelPose,
  convertPointToElevation,
  convertBearingToColumn,
  convertColumnToBearing,
  getPose,
} from "../map/triangulation";
import { centerPoint, steeredCamera } from "../steering/commands";
import { type PicturePose, picturePoses } from "../steering/picture_pose";
import type { Surface } from "../video/surface";

/** Toward the nadir, a small error in the click or the tilt is a large one in the bearing. */
const MAX_BEARING_TILT_DEG = 30;

export const INCONSISTENT_FIX_TEXT = "The bearings disagree. They may not show the same smoke.";

export const formatBearing = (bearing: Bearing): string =>
  `${bearing.bearingDeg.toFixed(1)}° ± ${(2 * bearing.sigmaDeg).toFixed(1)}°`;

export const formatDistance = (distanceKm: number): string =>
  distanceKm <= 0.99 ? `${10 * Math.ceil(100 * distanceKm)} m` : `${(Math.ceil(10 * distanceKm) / 10).toFixed(1)} km`;

/** Returns NaN before the first picture. */
function getAspectRatio(screen: Element | null): number {
  const media = screen?.firstElementChild;
  if (media instanceof HTMLVideoElement) return media.videoWidth / media.videoHeight;
  return media instanceof HTMLCanvasElement ? media.width / media.height : NaN;
}

interface Props {
  camera: number;
  /** The surface of a recorded picture, whose time is UTC. */
  recording?: Surface | null;
}

/** Returns the pose of a picture, or why it gives no bearing. */
function findPose(backend: Backend, { camera, recording }: Props, pose: PicturePose): CameraPose | string {
  const name = backend.getCameraName(camera);
  const site = backend.sites.value.get(`camera:${camera}`);
  if (!backend.areListsLoaded.value) return "The site list is still loading.";
  if (recording?.pictureTimeMs === null) return `No picture of ${name} is shown yet.`;
  if (site?.realigned_at && (recording?.pictureTimeMs ?? Infinity) < Date.parse(site.realigned_at)) {
    return `This picture is from before ${name} was turned or moved.`;
  }
  if (pose?.moving) return `${name} is moving in this picture.`;
  if (pose && Math.abs(pose.tilt_deg) > MAX_BEARING_TILT_DEG) return `${name} is tilted too far for a bearing.`;
  if (pose) return pose;
  if (pose === null) return `The direction of ${name} is unknown in this picture.`;
  if (backend.camerasById.value.get(camera)?.steering) return `This picture is from before ${name} was steerable.`;
  return getPose(site) ?? `The site list gives no bearing or no field of view for ${name}.`;
}

/** Marks the camera's bearing in its picture. A click takes a new one, or else steers the camera. */
export function BearingOverlay({ screen, ...props }: Props & { screen: Element | null }): JSX.Element | null {
  // A component that reads signals skips its parent's renders unless a prop has changed, so this one reads none.
  const aspectRatio = getAspectRatio(screen);
  if (!screen || !aspectRatio) return null;
  return <BearingLayer {...props} screen={screen} aspectRatio={aspectRatio} pose={picturePoses.get(screen)} />;
}

function BearingLayer(props: Props & { screen: Element; aspectRatio: number; pose: PicturePose }): JSX.Element | null {
  const { camera, screen, aspectRatio } = props;
  const backend = useBackend();
  const bearing = bearings.value.find((other) => other.camera === camera);
  const isActive = isBearingMode.value || steeredCamera.value === camera;
  if (!bearing && !isActive) return null;
  const pose = findPose(backend, props, props.pose);
  const column =
    bearing && typeof pose !== "string"
      ? convertBearingToColumn(computeLevelPose(pose, 0), bearing.bearingDeg)
      : undefined;
  const handleClick = (event: TargetedMouseEvent<HTMLElement>): void => {
    event.preventDefault();
    const { left, top, width, height } = event.currentTarget.getBoundingClientRect();
    const [fraction, up] = [(event.clientX - left) / width, (top + height / 2 - event.clientY) / width];
    const picturePose = picturePoses.get(screen);
    const clickedPose = findPose(backend, props, picturePose);
    if (!isBearingMode.value && picturePose) centerPoint(backend, camera, picturePose, fraction - 0.5, up);
    else if (typeof clickedPose === "string") showToast(clickedPose);
    else {
      const taken = convertColumnToBearing(camera, computeLevelPose(clickedPose, up), fraction);
      setBearing(camera, { ...taken, elevation: convertPointToElevation(clickedPose, fraction - 0.5, up) });
    }
  };
  return (
    <div class="bearing-overlay" style={{ "--aspect-ratio": aspectRatio }}>
      <div data-active={isActive} onClick={handleClick}>
        {column !== undefined && <span style={{ left: `${100 * column}%` }} />}
      </div>
    </div>
  );
}

function describeNextStep(backend: Backend, bearingCount: number): string {
  if (!backend.terrain.value) return "Click the base of the smoke in two or more cameras.";
  return bearingCount === 0 ? "Click the base of the smoke." : "A second camera makes the position more exact.";
}

export function BearingBar(): JSX.Element | null {
  const backend = useBackend();
  const location = useGroundLocation(isBearingMode.value ? bearings.value : []);
  if (!isBearingMode.value) return null;
  const fix = computeFix(bearings.value, backend.sites.value);
  const problem = fix instanceof Error ? describeError(fix) : fix.isInconsistent && INCONSISTENT_FIX_TEXT;
  const crossing = fix instanceof Error || problem ? undefined : fix.position;
  const position = isAnswered(location) ? getPosition(location) : crossing;
  return (
    <div class="toolbar bearing-bar">
      {bearings.value.map(({ camera, bearingDeg }) => (
        <button key={camera} title="Remove this bearing" onClick={() => setBearing(camera)}>
          {backend.getCameraName(camera)} {bearingDeg.toFixed(1)}° ×
        </button>
      ))}
      {bearings.value.length < 2 && <span class="muted">{describeNextStep(backend, bearings.value.length)}</span>}
      {bearings.value.length >= 2 && problem && <span class="error">{problem}</span>}
      {bearings.value.length > 0 && (
        <a href={formatRoute({ view: "map", bearings: bearings.value })} onClick={() => (isBearingMode.value = false)}>
          Show {position && formatGeoPoint(position)}{" "}
          {isAnswered(location) && `± ${formatDistance(location.radius_m / 1000)}`} on the map
        </a>
      )}
    </div>
  );
}
