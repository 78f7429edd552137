import type { JSX } from "preact";
import { useBackend } from "../app/backend";
import { useRenderInterval } from "../app/hooks";
import { formatDuration, MINUTE_MS, SECOND_MS } from "../app/time_text";
import type { Incident } from "./incident";

export function SimulatedTag({ incident }: { incident: Incident }): JSX.Element | null {
  return incident.simulated ? <span class="badge simulated">Simulated</span> : null;
}

export function IncidentAge({ incident }: { incident: Incident }): JSX.Element {
  const ageMs = Math.max(useBackend().getUtcMs() - Date.parse(incident.started), 0);
  const isNew = ageMs < 2 * MINUTE_MS;
  useRenderInterval(isNew ? SECOND_MS : 20 * SECOND_MS);
  return <>{isNew ? `${Math.floor(ageMs / SECOND_MS)} s` : formatDuration(ageMs)} ago</>;
}

export function describeSightings({ sightings, cameras }: Incident): string {
  const count = `${cameras.length} ${cameras.length === 1 ? "camera" : "cameras"}`;
  const [best] = sightings.map(({ latest }) => latest).sort((left, right) => right.score - left.score);
  return best ? `${best.label} ${Math.round(100 * best.score)}% · ${count}` : count;
}
