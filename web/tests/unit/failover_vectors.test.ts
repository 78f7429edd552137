// Runs tests/client/failover_vectors.json, which the C++ client must pass too.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { it } from "node:test";
import { FakeNetwork } from "../support/fake_gateway";

interface Step {
  until_ms: number;
  active: number[];
  silent?: number[];
  unreachable?: number[];
  isolated?: number[];
  slow?: number[];
  late?: number[];
  refusing?: number[];
}

const { cases } = JSON.parse(
  readFileSync(new URL("../../../tests/client/failover_vectors.json", import.meta.url), "utf8"),
) as { cases: { name: string; gateway_count: number; steps: Step[] }[] };

/** Returns the gateways that were active. */
function runStep(network: FakeNetwork, step: Step): number[] {
  for (const [index, gateway] of network.gateways.entries()) {
    gateway.isUp = !step.silent?.includes(index);
    gateway.isIsolated = step.isolated?.includes(index) ?? false;
    gateway.isSlow = step.slow?.includes(index) ?? false;
    gateway.isLate = step.late?.includes(index) ?? false;
    gateway.isRefusing = step.refusing?.includes(index) ?? false;
    gateway.unreachable = step.unreachable ?? [];
  }
  const { selector } = network.client;
  const indices = selector.active ? [selector.active.address.index] : [];
  network.runUntil(step.until_ms, () => {
    if (!selector.active) return;
    const { index } = selector.active.address;
    if (index !== indices.at(-1)) indices.push(index);
  });
  return indices;
}

for (const { name, gateway_count, steps } of cases) {
  it(name, () => {
    const network = new FakeNetwork(gateway_count);
    for (const step of steps) assert.deepEqual(runStep(network, step), step.active, JSON.stringify(step));
  });
}
