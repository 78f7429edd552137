import type { FleetNode } from "../app/api";

/** The thresholds of the alerts in docs/monitoring.md. */
const MIN_BATTERY_PERCENT = 20;
const MAX_TEMPERATURE_C = 80;

/** Empty for a healthy node. A node that is down keeps its last readings, which often say why. */
export function describeNodeProblems({ up, battery_percent, temperature_c }: FleetNode): string {
  return [
    up === false && "down",
    battery_percent !== null && battery_percent < MIN_BATTERY_PERCENT && `battery ${battery_percent}%`,
    temperature_c !== null && temperature_c > MAX_TEMPERATURE_C && `${temperature_c} °C`,
  ]
    .filter(Boolean)
    .join(", ");
}

export function listNodeFacts(node: FleetNode | undefined): Record<string, string | false> {
  if (!node) return {};
  return {
    State: node.up === false && "down; these are its last readings",
    Version: node.version ?? false,
    Battery: node.battery_percent !== null && `${node.battery_percent}%`,
    Temperature: node.temperature_c !== null && `${node.temperature_c} °C`,
  };
}
