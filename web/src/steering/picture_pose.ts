// The pose that a steerable camera's node writes into its video; see docs/steering.md.
import type { CameraPose } from "../app/api";
import { splitNalUnits } from "../video/bitstream";
import type { Frame } from "../video/frames";

const SEI_UUID = "ridgeline-pose-1";
const USER_DATA_UNREGISTERED = 5;
/** More than a decoder holds back. */
const MAX_PENDING_POSE_COUNT = 64;

/** Null if the camera did not know its pose, and undefined if the video has none. */
export type PicturePose = CameraPose | null | undefined;

/** Of each decoded picture, and of the picture that each screen element shows. */
export const picturePoses = new WeakMap<VideoFrame | Element, PicturePose>();

export function parsePoseSei({ codec, data }: Pick<Frame, "codec" | "data">): PicturePose {
  const isH264 = codec === "H.264";
  for (const unit of splitNalUnits(data)) {
    const [header = 0] = unit;
    const isSei = isH264 ? (header & 31) === 6 : header >> 1 === 39;
    const message = unit.subarray(isH264 ? 1 : 2);
    if (!isSei || message[0] !== USER_DATA_UNREGISTERED) continue;
    const text = new TextDecoder().decode(message.subarray(2, -1));
    try {
      if (text.startsWith(SEI_UUID)) return JSON.parse(text.slice(SEI_UUID.length)) as CameraPose | null;
    } catch {
      return null;
    }
  }
}

/** Passes each frame's pose around a decoder, which may reorder the pictures. */
export class PoseQueue {
  private pose: PicturePose;
  private readonly posesByTimestamp = new Map<number, PicturePose>();

  addFrame(frame: Frame, timestamp: number): void {
    // A GOP whose keyframe has no pose has none at all, so a fixed camera's other frames are not searched.
    if (!frame.isKeyframe && this.pose === undefined) return;
    const pose = parsePoseSei(frame);
    if (frame.isKeyframe || pose !== undefined) this.pose = pose;
    this.posesByTimestamp.set(timestamp, this.pose);
    const [oldestTimestamp = 0] = this.posesByTimestamp.keys();
    if (this.posesByTimestamp.size > MAX_PENDING_POSE_COUNT) this.posesByTimestamp.delete(oldestTimestamp);
  }

  labelPicture(picture: VideoFrame): VideoFrame {
    const pose = this.posesByTimestamp.get(picture.timestamp);
    if (pose !== undefined) picturePoses.set(picture, pose);
    return picture;
  }
}
