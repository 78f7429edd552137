import type { Camera, Relay } from "../app/api";
import { yieldToBrowser } from "../app/time_slices";

/** A relay reports every 30 s, with one interval of up to 35 s after its boot, and within 5 s of a link's failure. */
export const REPORT_TIMEOUT_MS = 37_000;
/** One report may be lost. */
const MAX_REPORT_AGE_MS = 2 * REPORT_TIMEOUT_MS;
/** A report that arrived this soon after the camera's last picture may predate the failure. */
const REPORT_TRANSIT_MS = 1000;
const SLICE_CAMERA_COUNT = 2000;

/** Queueing delays from which a relay is busy, and a bottleneck. A keyframe alone causes tens of milliseconds. */
export const DELAY_THRESHOLDS_MS = { fair: 50, poor: 150 };

export const isReportCurrent = (report: Relay): boolean => report.age_ms <= MAX_REPORT_AGE_MS;
const isBottleneck = (report: Relay): boolean => report.queue_delay_ms >= DELAY_THRESHOLDS_MS.poor;

/** The longest delay is first. */
export function listBottlenecks(relays: Iterable<Relay>): Relay[] {
  const bottlenecks: Relay[] = [];
  for (const report of relays) if (isBottleneck(report) && isReportCurrent(report)) bottlenecks.push(report);
  return bottlenecks.sort((left, right) => right.queue_delay_ms - left.queue_delay_ms);
}

export function formatRelayLoad({ rate_mbit_s, queue_delay_ms }: Relay): string {
  return `${rate_mbit_s ? `${rate_mbit_s.toFixed(1)} Mbit/s, ` : ""}${Math.round(queue_delay_ms)} ms in queues`;
}

export interface Hop {
  node: string;
  /** Whether the node has been heard from since the camera went dark. */
  state: "up" | "silent" | "unknown";
  /** Of the link to the next hop, if either end has reported it. */
  receptionRate: number | null;
  report: Relay | undefined;
}

export interface Diagnosis {
  /** From the camera to its gateway; empty if the camera has never reported a route. */
  hops: Hop[];
  /** Indices into `hops`, with first <= last. */
  finding: { kind: "break" | "suspected_break" | "weakest_link" | "bottleneck"; first: number; last: number } | null;
}

export function listRouteNodes(camera: Camera): string[] {
  return camera.gateway === null ? [] : [`camera:${camera.id}`, ...camera.route, `gateway:${camera.gateway}`];
}

const workingRelaysByCameras = new WeakMap<Camera[], Set<string>>();

function addWorkingRelays(cameras: Camera[], relays: Set<string>): Set<string> {
  for (const { stall_cause, route } of cameras) if (!stall_cause) for (const relay of route) relays.add(relay);
  return relays;
}

/** The relays that carry a live camera. The result is cached, since each dark camera's diagnosis needs it. */
export function listWorkingRelays(cameras: Camera[]): Set<string> {
  const relays = workingRelaysByCameras.get(cameras) ?? addWorkingRelays(cameras, new Set());
  workingRelaysByCameras.set(cameras, relays);
  return relays;
}

/** Fills that cache in short tasks. */
export async function prepareWorkingRelays(cameras: Camera[]): Promise<void> {
  if (workingRelaysByCameras.has(cameras)) return;
  const relays = new Set<string>();
  for (let index = 0; index < cameras.length; index += SLICE_CAMERA_COUNT) {
    addWorkingRelays(cameras.slice(index, index + SLICE_CAMERA_COUNT), relays);
    await yieldToBrowser();
  }
  workingRelaysByCameras.set(cameras, relays);
}

/** A rate of 0 means that the link has failed. Recovery is not reported early, so a later picture overrides it. */
function findReportedRate(report: Relay | undefined, neighbor: string | undefined, darkMs: number): number | undefined {
  const rate = report?.links.find((link) => link.neighbor === neighbor)?.reception_rate;
  return report && rate === 0 && report.age_ms > darkMs ? undefined : rate;
}

function findMaxIndex(values: (number | null)[]): number {
  return values.indexOf(Math.max(...values.filter((value) => value !== null)));
}

/** The route breaks just before the hop nearest to the camera that still reaches a gateway. */
function locateBreak(hops: Hop[]): Diagnosis["finding"] {
  const last = hops.findIndex((hop) => hop.state === "up");
  const previous = hops[last - 1];
  const isCertain = last === 1 || previous?.state === "silent" || previous?.receptionRate === 0;
  return isCertain ? { kind: "break", first: last - 1, last } : { kind: "suspected_break", first: 0, last };
}

/**
 * Combines a camera's last known route with the relays' reports and the routes of the cameras that are live. The ages
 * in `camera` and `relays` must count from the same moment.
 */
export function diagnoseRoute(camera: Camera, cameras: Camera[], relays: ReadonlyMap<string, Relay>): Diagnosis {
  const nodes = listRouteNodes(camera);
  const darkMs = camera.last_picture_age_ms ?? Infinity;
  const workingRelays = listWorkingRelays(cameras);
  const findRate = (index: number, neighborIndex: number): number | undefined =>
    findReportedRate(relays.get(nodes[index] ?? ""), nodes[neighborIndex], camera.stall_cause ? darkMs : -1);
  const findReceptionRate = (index: number): number | null => {
    const reverseRate = findRate(index + 1, index);
    // The far end of a broken link is the only one that can report it.
    return reverseRate === 0 ? 0 : (findRate(index, index + 1) ?? reverseRate ?? null);
  };
  const findState = (node: string, index: number): Hop["state"] => {
    if (camera.stall_cause !== "no_route" || index === nodes.length - 1 || workingRelays.has(node)) return "up";
    if (index === 0) return "silent";
    const reportAgeMs = relays.get(node)?.age_ms ?? Infinity;
    const followsFailure = reportAgeMs < darkMs - REPORT_TRANSIT_MS || findRate(index, index - 1) === 0;
    if (followsFailure && reportAgeMs < MAX_REPORT_AGE_MS) return "up";
    return (relays.has(node) ? reportAgeMs : darkMs) > REPORT_TIMEOUT_MS ? "silent" : "unknown";
  };
  const hops = nodes.map((node, index) => ({
    node,
    state: findState(node, index),
    receptionRate: findReceptionRate(index),
    report: relays.get(node),
  }));

  if (camera.stall_cause === "no_route" && hops.length > 0) return { hops, finding: locateBreak(hops) };
  const cause = camera.stall_cause ?? camera.reduced_quality_cause;
  if (cause === "radio_loss") {
    const index = findMaxIndex(hops.map((hop) => (hop.receptionRate === null ? null : 1 - hop.receptionRate)));
    if (index >= 0) return { hops, finding: { kind: "weakest_link", first: index, last: index + 1 } };
  }
  // A slow processor or channel queues packets at a low utilization, so the delay decides.
  const index = findMaxIndex(
    hops.map(({ report }) => (report && isReportCurrent(report) ? report.queue_delay_ms : null)),
  );
  const report = hops[index]?.report;
  if (report && (cause === "congestion" || (!cause && isBottleneck(report)))) {
    return { hops, finding: { kind: "bottleneck", first: index, last: index } };
  }
  return { hops, finding: null };
}
