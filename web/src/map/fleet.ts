import type { Camera, FleetNode } from "../app/api";
import { listRouteNodes } from "./diagnosis";

/** The thresholds of the alerts in docs/monitoring.md. */
const MIN_BATTERY_PERCENT = 20;
const MAX_TEMPERATURE_C = 80;

/** Empty for a healthy node. An unreachable one may be down or behind a broken link; its last readings often say which. */
export function describeNodeProblems({ up, battery_percent, temperature_c }: FleetNode): string {
  return [
    up === false && "unreachable",
    battery_percent !== null && battery_percent < MIN_BATTERY_PERCENT && `battery ${battery_percent}%`,
    temperature_c !== null && temperature_c > MAX_TEMPERATURE_C && `${temperature_c} °C`,
  ]
    .filter(Boolean)
    .join(", ");
}

/** Omits a node that is merely behind an unreachable relay, on some camera's last route. */
export function listUnhealthyNodes(nodes: ReadonlyMap<string, FleetNode>, cameras: Camera[]): FleetNode[] {
  const cutOffNodes = new Set(
    cameras.flatMap((camera) => {
      const route = camera.stall_cause === "no_route" ? listRouteNodes(camera).slice(0, -1) : [];
      return route.slice(
        0,
        Math.max(
          0,
          route.findLastIndex((node) => nodes.get(node)?.up === false),
        ),
      );
    }),
  );
  return [...nodes.values()].filter((node) =>
    describeNodeProblems(cutOffNodes.has(node.node) ? { ...node, up: null } : node),
  );
}

export function listNodeFacts(node: FleetNode | undefined): Record<string, string | false> {
  if (!node) return {};
  return {
    State: node.up === false && "unreachable; these are its last readings",
    Version: node.version ?? false,
    Battery: node.battery_percent !== null && `${node.battery_percent}%`,
    Temperature: node.temperature_c !== null && `${node.temperature_c} °C`,
  };
}
