import type { JSX } from "preact";
import { useState } from "preact/hooks";
import { useBackend } from "../app/backend";
import { useShortcuts } from "../app/hooks";
import { navigateTo } from "../app/navigation";
import { formatRoute } from "../app/route";
import { showToast } from "../app/toast";
import { type Incident, STATE_LABELS } from "./incident";
import { IncidentDetail } from "./incident_detail";
import { describeSightings, IncidentAge, SimulatedTag } from "./incident_labels";
import { IncidentSettings } from "./incident_settings";

const PAGE_ROW_COUNT = 60;
/** Fewer can be judged one by one. */
const MIN_FLOOD_COUNT = 10;

export function IncidentsView({ incident: selectedId }: { incident?: string }): JSX.Element {
  const { byId, alarms, active, ended } = useBackend().incidents;
  const rows = [...alarms.value, ...active.value, ...ended.value];
  const selectRow = (offset: number): void => {
    const next = rows[Math.max(rows.findIndex(({ id }) => id === selectedId) + offset, 0)];
    if (next) navigateTo({ view: "incidents", incident: next.id });
  };
  useShortcuts({
    Escape: () => navigateTo({ view: "incidents" }),
    ArrowUp: () => selectRow(-1),
    ArrowDown: () => selectRow(1),
  });
  return (
    <main class="incidents-view" data-has-selection={selectedId !== undefined}>
      <nav class="incident-list" aria-label="Incidents">
        <IncidentSection title="Needs a decision" incidents={alarms.value} selectedId={selectedId} />
        <DismissAllButton />
        <IncidentSection title="Active" incidents={active.value} selectedId={selectedId} />
        <IncidentSection title="Ended in the last 24 h" incidents={ended.value} selectedId={selectedId} />
        {rows.length === 0 && <p class="muted">{byId.value ? "No incidents." : "Loading…"}</p>}
        {selectedId && <a href={formatRoute({ view: "incidents" })}>Detectors, masks and links</a>}
      </nav>
      {selectedId ? <IncidentDetail key={selectedId} id={selectedId} /> : <IncidentSettings />}
    </main>
  );
}

/** A faulty detector can fill the gateway's limit on alarms, which then admits no real one. */
function DismissAllButton(): JSX.Element | null {
  const { incidents, session } = useBackend();
  const [isBusy, setBusy] = useState(false);
  const alarms = incidents.alarms.value;
  const dismissAlarms = async (): Promise<void> => {
    if (
      !confirm(`Dismiss ${alarms.length} alarms for everyone? A real fire among them stays silent for up to an hour.`)
    )
      return;
    setBusy(true);
    let dismissedCount = 0;
    for (const { id, revision } of alarms) {
      const request = incidents.postRequest(`incidents/${id}/changes`, { state: "dismissed", revision });
      dismissedCount += await request.then(
        () => 1,
        () => 0,
      );
    }
    showToast(`Dismissed ${dismissedCount} of ${alarms.length} alarms.`);
    setBusy(false);
  };
  if (session.role !== "operator" || (alarms.length < MIN_FLOOD_COUNT && !isBusy)) return null;
  return (
    <button disabled={isBusy} onClick={() => void dismissAlarms()}>
      Dismiss all {alarms.length}…
    </button>
  );
}

function IncidentSection(props: { title: string; incidents: Incident[]; selectedId?: string }): JSX.Element | null {
  const { title, incidents, selectedId } = props;
  const [rowCount, setRowCount] = useState(PAGE_ROW_COUNT);
  if (incidents.length === 0) return null;
  return (
    <section>
      <h3>
        {title} ({incidents.length})
      </h3>
      {incidents.slice(0, rowCount).map((incident) => (
        <a
          key={incident.id}
          class="incident-row"
          data-incident-state={incident.state}
          aria-current={incident.id === selectedId}
          href={formatRoute({ view: "incidents", incident: incident.id })}
        >
          <strong class="name">{incident.name}</strong>
          <span class="name muted">
            <SimulatedTag incident={incident} /> <IncidentAge incident={incident} /> ·{" "}
            {incident.state === "unconfirmed" ? describeSightings(incident) : STATE_LABELS[incident.state]}
          </span>
          {incident.latest_note && <span class="name muted">{incident.latest_note}</span>}
        </a>
      ))}
      {incidents.length > rowCount && (
        <button class="quiet" onClick={() => setRowCount(rowCount + PAGE_ROW_COUNT)}>
          Show more
        </button>
      )}
    </section>
  );
}
