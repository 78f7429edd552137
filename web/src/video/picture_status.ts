import type { WireCause } from "../stream/messages";
import type { DecoderProblem } from "./decoder";

/** The wire's causes, and those that arise in the browser. */
export type Cause = WireCause | "slow_computer" | "slow_refresh" | "low_bandwidth" | "decode_error";

/** What a tile says about its picture. Only the states "live" and "reduced" present it as current. */
export type PictureStatus = { ageMs: number | null } & (
  | { state: "live"; recentGap: { cause: Cause; durationMs: number } | null }
  | { state: "still" | "starting" | "waiting_for_keyframe" }
  | { state: "reduced" | "gap" | "stalled"; cause: Cause }
  | { state: "unsupported"; problem: DecoderProblem }
);

export const STARTING_STATUS: PictureStatus = { state: "starting", ageMs: null };

export const CAUSE_TEXTS: Record<Cause, { title: string; explanation: string }> = {
  radio_loss: {
    title: "Radio loss",
    explanation: "The camera is reachable, but its route loses too many packets for video to decode in time.",
  },
  congestion: {
    title: "Congestion",
    explanation: "The mesh is overloaded, so the camera withholds video. It uploads that video to the archive later.",
  },
  camera_silent: {
    title: "Camera silent",
    explanation: "The radio at the site works, but the camera sends it no video. Check the camera's power and cable.",
  },
  no_route: {
    title: "No route",
    explanation: "Nothing arrives from the site. It has lost power, or no radio path leads to a gateway.",
  },
  slow_connection: {
    title: "Slow connection",
    explanation: "Video does not get from the gateway to this computer in time. Watch fewer cameras.",
  },
  source_damaged: {
    title: "Damaged at the camera",
    explanation:
      "Frames were lost between the camera and its radio. Video resumes at the next keyframe. If this recurs, check the camera's cable.",
  },
  gateway_failover: {
    title: "Gateway failover",
    explanation: "A gateway has stopped answering. Video resumes through another one, if there is one.",
  },
  waiting_for_keyframe: {
    title: "Waiting for a keyframe",
    explanation:
      "The camera has just connected, and video starts at its next keyframe. If this lasts, set its keyframe interval to 1 or 2 s.",
  },
  login_rejected: {
    title: "Camera login rejected",
    explanation:
      "The camera refuses the user or the password that its site has. The site tries again after some minutes.",
  },
  source_late: {
    title: "Late at the camera",
    explanation:
      "Video gets from the camera to its radio too late to be live, but is archived. If this lasts, check the camera's cable, or lower its bitrate.",
  },
  reserve: {
    title: "Reserve",
    explanation:
      "The site's battery is low, so the camera is off except for periodic stills. Watching it switches it on.",
  },
  reserve_waking: {
    title: "Waking from reserve",
    explanation: "The camera was off to spare its battery. It is switched on, and video starts once it has booted.",
  },
  slow_computer: {
    title: "Computer too slow",
    explanation: "This computer does not decode the video in time. Watch fewer cameras.",
  },
  slow_refresh: {
    title: "Slow refresh",
    explanation: "This computer or its connection cannot keep so many stills current. Show fewer cameras.",
  },
  low_bandwidth: {
    title: "Low bandwidth mode",
    explanation: "The wall is set to show substreams. Open a camera to see its main stream.",
  },
  decode_error: {
    title: "Decoder error",
    explanation: "The browser refused a frame. Video resumes at the next keyframe.",
  },
};
