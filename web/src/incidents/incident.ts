// The incidents, masks, links and detectors of docs/openapi.yaml.
import type { Coordinates } from "../app/api";

export type IncidentState = "unconfirmed" | "dismissed" | "confirmed" | "contained" | "closed";

export const STATE_LABELS: Record<IncidentState, string> = {
  unconfirmed: "Unconfirmed",
  dismissed: "Dismissed",
  confirmed: "Confirmed",
  contained: "Contained",
  closed: "Closed",
};

export interface FirePosition extends Coordinates {
  radius_m: number | null;
  source: "terrain" | "bearings" | "dispatcher";
}

export interface Detection {
  time: string;
  /** Fractions of the picture's width and height. */
  box: Record<"left" | "top" | "right" | "bottom", number>;
  score: number;
  label: string;
  detector: string;
}

export interface PlumeSighting {
  camera: number;
  bearing_deg: number | null;
  bearing_sigma_deg: number | null;
  first: Detection;
  latest: Detection;
}

export interface Incident {
  id: string;
  name: string;
  state: IncidentState;
  state_by: string | null;
  simulated: boolean;
  revision: number;
  started: string;
  updated: string;
  latest_note: string | null;
  position: FirePosition | null;
  cameras: number[];
  held: boolean;
  sightings: PlumeSighting[];
}

export interface IncidentChange {
  time: string;
  user: string;
  state: IncidentState | null;
  name: string | null;
  position: FirePosition | null;
  add_cameras: number[];
  remove_cameras: number[];
  note: string | null;
}

export interface Mask {
  id: string;
  camera: number;
  bearing_deg: number | null;
  reason: string;
  created_by: string;
  end: string;
}

export interface ShareLink {
  id: string;
  name: string;
  incident: string | null;
  camera: number | null;
  notes: boolean;
  end: string;
  path: string;
}

export interface Detector {
  name: string;
  up: boolean;
  reported: string;
  analyzed_count: number;
  failed_count: number;
}

export const isActive = ({ state }: Incident): boolean => state === "confirmed" || state === "contained";
export const isOpen = (incident: Incident): boolean => isActive(incident) || incident.state === "unconfirmed";

export function describeAccuracy({ radius_m, source }: FirePosition): string {
  const origin = { terrain: "from one camera", bearings: "from crossing bearings", dispatcher: "set by a dispatcher" };
  if (radius_m === null) return origin[source];
  const radius = radius_m <= 990 ? `${10 * Math.ceil(radius_m / 10)} m` : `${Math.ceil(radius_m / 100) / 10} km`;
  return `within ${radius}, ${origin[source]}`;
}
