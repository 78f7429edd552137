import type { Camera, FleetNode, Relay } from "../app/api";
import { formatDuration } from "../app/time_text";
import { diagnoseRoute, listWorkingRelays, REPORT_TIMEOUT_MS } from "./diagnosis";

/** The thresholds of the alerts in docs/monitoring.md. */
const MIN_BATTERY_PERCENT = 20;
const MIN_BATTERY_HOURS = 24;
const MAX_TEMPERATURE_C = 80;

export interface NodeProblem {
  text: string;
  isDown: boolean;
}

/**
 * Says why each node is taken to be down. The gateway waits for three missed reports of a relay, but dark cameras' routes
 * and a single missed report show a failure sooner. Omits a node that is merely behind a failed one.
 */
function findOutages(
  nodes: ReadonlyMap<string, FleetNode>,
  cameras: Camera[],
  relays: ReadonlyMap<string, Relay>,
): Map<string, string> {
  const outages = new Map<string, string>();
  const workingRelays = listWorkingRelays(cameras);
  for (const { node, age_ms } of relays.values()) {
    if (age_ms > REPORT_TIMEOUT_MS && !workingRelays.has(node))
      outages.set(node, `no report for ${formatDuration(age_ms)}`);
  }
  for (const { node, up } of nodes.values()) if (up === false) outages.set(node, "unreachable");
  const cutOffNodes: string[] = [];
  for (const camera of cameras.filter(({ stall_cause }) => stall_cause === "no_route")) {
    const { hops, finding } = diagnoseRoute(camera, cameras, relays);
    const downIndex = hops.slice(0, -1).findLastIndex(({ node }) => nodes.get(node)?.up === false);
    const index = downIndex > 0 ? downIndex : (finding?.last ?? 0) - 1;
    const node = hops[index]?.node;
    if (!node || index === 0) continue;
    cutOffNodes.push(...hops.slice(0, index).map((hop) => hop.node));
    if (finding?.kind === "break") outages.set(node, "unreachable");
    else if (!outages.has(node)) outages.set(node, "unreachable, or a node behind it");
  }
  for (const node of cutOffNodes) outages.delete(node);
  return outages;
}

/** Describes the problems of each node that has any. The last readings of an unreachable node often say why it is. */
export function listNodeProblems(
  nodes: ReadonlyMap<string, FleetNode>,
  cameras: Camera[],
  relays: ReadonlyMap<string, Relay>,
): Map<string, NodeProblem> {
  if (nodes.size === 0) return new Map();
  const outages = findOutages(nodes, cameras, relays);
  const describeProblems = ({ node, battery_percent, battery_hours_left, temperature_c }: FleetNode): string =>
    [
      outages.get(node),
      battery_percent !== null && battery_percent < MIN_BATTERY_PERCENT && `battery ${battery_percent}%`,
      battery_hours_left !== null && battery_hours_left < MIN_BATTERY_HOURS && `empty in ${battery_hours_left} h`,
      temperature_c !== null && temperature_c > MAX_TEMPERATURE_C && `${temperature_c} °C`,
    ]
      .filter(Boolean)
      .join(", ");
  const problems = new Map<string, NodeProblem>();
  for (const entry of nodes.values()) {
    const { node, battery_percent, battery_hours_left, temperature_c } = entry;
    if (
      !outages.has(node) &&
      (battery_percent ?? 100) >= MIN_BATTERY_PERCENT &&
      (battery_hours_left ?? Infinity) >= MIN_BATTERY_HOURS &&
      (temperature_c ?? 0) <= MAX_TEMPERATURE_C
    )
      continue;
    const text = describeProblems(entry);
    if (text) problems.set(entry.node, { text, isDown: outages.has(entry.node) });
  }
  return problems;
}

export function listNodeFacts(node: FleetNode | undefined): Record<string, string | false> {
  if (!node) return {};
  return {
    State: node.up === false && "unreachable; these are its last readings",
    Version: node.version ?? false,
    Battery: node.battery_percent !== null && `${node.battery_percent}%`,
    "Battery left": node.battery_hours_left !== null && `${node.battery_hours_left} h`,
    Temperature: node.temperature_c !== null && `${node.temperature_c} °C`,
  };
}
