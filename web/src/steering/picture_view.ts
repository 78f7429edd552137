import type { CameraPose } from "../app/api";
import { subtractAngles } from "../map/geometry";

const MAX_TURN_DEG = 1;

/** Null for a fixed camera's picture, or if the pose is unknown. */
export const readPoseHeader = (response: Response): CameraPose | null =>
  JSON.parse(response.headers.get("Ridgeline-Pose") ?? "null") as CameraPose | null;

/** A loop of a camera that patrols keeps only the pictures of one direction, which is that of `view` if it is known. */
export const isSameView = (view: CameraPose | null | undefined, pose: CameraPose | null): boolean =>
  !view || (pose !== null && Math.abs(subtractAngles(pose.bearing_deg, view.bearing_deg)) < MAX_TURN_DEG);
