// Taking bearings by clicking in pictures.
import type { JSX, TargetedMouseEvent } from "preact";
import { type CameraPose, describeError } from "../app/api";
import { type Backend, useBackend } from "../app/backend";
import { bearings, isBearingMode, setBearing } from "../app/bearing_set";
import { formatRoute } from "../app/route";
import { showToast } from "../app/toast";
import { formatGeoPoint } from "../map/coordinates";
import { RADIANS_PER_DEGREE } from "../map/geometry";
import {
  type Bearing,
  computeFix,
  convertBearingToColumn,
  convertColumnToBearing,
  getPose,
  type Pose,
} from "../map/triangulation";
import { centerPoint, steeredCamera } from "../steering/commands";
import { type PicturePose, picturePoses } from "../steering/picture_pose";
import type { Surface } from "../video/surface";

/** Toward the nadir, a small error in the click or the tilt is a large one in the bearing. */
const MAX_BEARING_TILT_DEG = 30;

export const INCONSISTENT_FIX_TEXT = "The bearings disagree. They may not show the same smoke.";

export const formatBearing = (bearing: Bearing): string =>
  `${bearing.bearingDeg.toFixed(1)}° ± ${(2 * bearing.sigmaDeg).toFixed(1)}°`;

/** Returns NaN before the first picture. */
function getAspectRatio(screen: Element | null): number {
  const media = screen?.firstElementChild;
  if (media instanceof HTMLVideoElement) return media.videoWidth / media.videoHeight;
  return media instanceof HTMLCanvasElement ? media.width / media.height : NaN;
}

/** The level camera whose columns have the same bearings as the row `up` picture widths above the center. */
function computeLevelPose({ bearing_deg, tilt_deg, field_of_view_deg }: CameraPose, up: number): Pose {
  const [tilt, halfWidth] = [tilt_deg * RADIANS_PER_DEGREE, Math.tan((field_of_view_deg / 2) * RADIANS_PER_DEGREE)];
  const forward = Math.cos(tilt) - 2 * up * halfWidth * Math.sin(tilt);
  return { bearingDeg: bearing_deg, fieldOfViewDeg: (2 * Math.atan2(halfWidth, forward)) / RADIANS_PER_DEGREE };
}

interface Props {
  camera: number;
  /** The surface of a recorded picture, whose time is UTC. */
  recording?: Surface | null;
}

/** Returns the level pose of a picture, or why it gives no bearing. */
function findLevelPose(backend: Backend, { camera, recording }: Props, pose: PicturePose, up = 0): Pose | string {
  const name = backend.getCameraName(camera);
  const site = backend.sites.value.get(`camera:${camera}`);
  if (!backend.areListsLoaded.value) return "The site list is still loading.";
  if (recording?.pictureTimeMs === null) return `No picture of ${name} is shown yet.`;
  if (site?.realigned_at && (recording?.pictureTimeMs ?? Infinity) < Date.parse(site.realigned_at)) {
    return `This picture is from before ${name} was turned or moved.`;
  }
  if (pose?.moving) return `${name} is moving in this picture.`;
  if (pose && Math.abs(pose.tilt_deg) > MAX_BEARING_TILT_DEG) return `${name} is tilted too far for a bearing.`;
  if (pose) return computeLevelPose(pose, up);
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
  const pose = findLevelPose(backend, props, props.pose);
  const column = bearing && typeof pose !== "string" ? convertBearingToColumn(pose, bearing.bearingDeg) : undefined;
  const handleClick = (event: TargetedMouseEvent<HTMLElement>): void => {
    event.preventDefault();
    const { left, top, width, height } = event.currentTarget.getBoundingClientRect();
    const [fraction, up] = [(event.clientX - left) / width, (top + height / 2 - event.clientY) / width];
    const picturePose = picturePoses.get(screen);
    const levelPose = findLevelPose(backend, props, picturePose, up);
    if (!isBearingMode.value && picturePose) centerPoint(backend, camera, picturePose, fraction - 0.5, up);
    else if (typeof levelPose === "string") showToast(levelPose);
    else setBearing(camera, convertColumnToBearing(camera, levelPose, fraction));
  };
  return (
    <div class="bearing-overlay" style={{ "--aspect-ratio": aspectRatio }}>
      <div data-active={isActive} onClick={handleClick}>
        {column !== undefined && <span style={{ left: `${100 * column}%` }} />}
      </div>
    </div>
  );
}

export function BearingBar(): JSX.Element | null {
  const backend = useBackend();
  if (!isBearingMode.value) return null;
  const fix = computeFix(bearings.value, backend.sites.value);
  const problem = fix instanceof Error ? describeError(fix) : fix.isInconsistent && INCONSISTENT_FIX_TEXT;
  return (
    <div class="toolbar bearing-bar">
      {bearings.value.map(({ camera, bearingDeg }) => (
        <button key={camera} title="Remove this bearing" onClick={() => setBearing(camera)}>
          {backend.getCameraName(camera)} {bearingDeg.toFixed(1)}° ×
        </button>
      ))}
      {bearings.value.length < 2 && <span class="muted">Click the base of the smoke in two or more cameras.</span>}
      {bearings.value.length >= 2 && problem && <span class="error">{problem}</span>}
      {bearings.value.length > 0 && (
        <a href={formatRoute({ view: "map", bearings: bearings.value })} onClick={() => (isBearingMode.value = false)}>
          Show {fix instanceof Error || problem ? "" : formatGeoPoint(fix.position)} on the map
        </a>
      )}
    </div>
  );
}
